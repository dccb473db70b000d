"""Plays each open bug's case on real processes, from the root of a checkout. Every case is expected to fail."""

import argparse
import importlib
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CORES_FOR_A_CASE = 4
TRIES = 3


def play(name: str, script: Path) -> str:
    done = subprocess.run([sys.executable, "-B", script, name], capture_output=True, text=True)
    said = next((line for line in done.stdout.splitlines() if line.startswith(("ok ", "FAIL "))), "")
    if done.returncode == 0:
        verdict = "HELD"
    elif not said:
        verdict = "BROKEN"
    else:
        verdict = "unstaged" if "be staged" in said else "shown"
    print(f"{verdict}: {said or name + done.stderr[-800:]}", flush=True)
    return verdict


def judge(name: str, script: Path) -> str:
    """A change of leader can hide a bug once, so one counts as gone only if its case holds every time."""
    verdicts = (play(name, script) for _ in range(TRIES))
    return next((verdict for verdict in verdicts if verdict != "HELD"), "HELD")


def main() -> int:
    scripts = {
        case.__name__: script
        for script in sorted(Path(__file__).parent.glob("*_cases.py"))
        for case in importlib.import_module(script.stem).CASES
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(scripts), metavar="CASE")
    names = parser.parse_args().names
    if unknown := set(names) - scripts.keys():
        parser.error(f"no such case: {' '.join(unknown)}")
    subprocess.run(["./crossvenue", "--version"], check=True)  # It builds, before any case's clock runs.
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_CASE)) as pool:
        verdicts = Counter(pool.map(lambda name: judge(name, scripts[name]), names))
    failed = verdicts["HELD"] + verdicts["BROKEN"]
    print(f"bugs: {verdicts['shown']} passed, {failed} failed, {verdicts['unstaged']} skipped")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
