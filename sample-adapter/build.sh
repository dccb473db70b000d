#!/usr/bin/env bash
# Builds acme.jar beside this file, and runs the contract test on it. It needs only a JDK and the unpacked release.
# A copy of this folder that lives elsewhere gives the release's folder as the argument.
set -euo pipefail
lib=$(cd "${1:-$(dirname "$0")/..}/lib" && pwd)
cd "$(dirname "$0")"
rm -rf out

javac -proc:none -cp "$lib/*" -d out/main src/main/java/acme/*.java
jar cf acme.jar -C out/main . -C src/main/resources .

classes="acme.jar:out/test:$lib/*:$lib/testkit/*"
javac -proc:none -cp "$classes" -d out/test src/test/java/acme/*.java
java -cp "$classes" org.junit.platform.console.ConsoleLauncher execute --select-class acme.AcmeAdapterTest
