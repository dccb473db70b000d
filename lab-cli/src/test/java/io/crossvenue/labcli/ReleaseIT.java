package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, outside the checkout, with the commands of the docs as they are written. */
@Tag("slow")
class ReleaseIT {
    private static final String RELEASE = System.getProperty("release");

    @TempDir
    Path folder;

    @Test
    void theTrialOnOneMachineTradesEvenBesideAnEarlierReleasesJars() throws Exception {
        Files.copy(Path.of("target", RELEASE + ".tar.gz"), folder.resolve(RELEASE + ".tar.gz"));
        // Any of these jars would break every command, if it were on the class path before the release's own.
        Path stale = Files.createDirectories(folder.resolve("stale/io/crossvenue/server"));
        Files.writeString(stale.resolve("Crossvenue.class"), "an earlier release");
        Path lib = Files.createDirectories(folder.resolve(RELEASE).resolve("lib"));
        for (String name : List.of("a", "crossvenue-server-0.1.0", "crossvenue-cli", "z")) {
            ToolProvider.findFirst("jar")
                    .orElseThrow()
                    .run(
                            System.out,
                            System.err,
                            "cf",
                            lib.resolve(name + ".jar").toString(),
                            "-C",
                            folder + "/stale",
                            ".");
        }

        String output = run(firstBlockOf("deployment", "1. Create the cluster")
                + "crossvenue --version\n"
                + firstBlockOf("deployment", "A trial on one machine")
                + "until ls " + lib + "/client-*.jsa; do sleep 1; done\n"
                + "CROSSVENUE_OPTS='-Xlog:class+load' crossvenue list --help\n");

        assertThat(output)
                .contains(RELEASE.replace("crossvenue-", "Crossvenue "))
                .containsPattern("filled 100\\b")
                .contains("io.crossvenue.server.Crossvenue source: shared objects file");
    }

    @Test
    void theSampleAdapterBuildsPassesTheContractAndTradesFromTheReleaseAlone() throws Exception {
        String archive = Path.of("target", RELEASE + ".tar.gz").toAbsolutePath().toString();

        String output = run(
                "tar xzf '" + archive + "' --strip-components=1\n" + firstBlockOf("real-venues", "Writing an adapter"));

        assertThat(output).containsPattern("\\b0 tests failed").containsPattern("filled 100\\b");
        for (String type :
                List.of("adapter/VenueAdapter", "core/venue/VenueOrder", "platform/Loop", "testkit/TestVenue")) {
            assertThat(folder.resolve("docs/javadoc/io/crossvenue/" + type + ".html"))
                    .exists();
        }
    }

    private static String firstBlockOf(String page, String heading) throws Exception {
        Matcher block = Pattern.compile("(?s)\n## " + Pattern.quote(heading) + ".*?```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs/" + page + ".md")));
        assertThat(block.find()).as(heading).isTrue();
        return block.group(1);
    }

    private String run(String script) throws Exception {
        Path output = folder.resolve("output");
        ProcessBuilder builder = new ProcessBuilder(
                        "bash", "-ec", "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        Process shell = builder.start();
        try {
            boolean ended = shell.waitFor(5, TimeUnit.MINUTES);
            assertThat(ended && shell.exitValue() == 0)
                    .as(Files.readString(output))
                    .isTrue();
            return Files.readString(output);
        } finally {
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly();
        }
    }
}
