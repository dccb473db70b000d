"""Steps that several cases take."""

import os
import subprocess
from collections.abc import Callable

from cluster import Router
from trial import Trial, config_of
from web import Json

TWO_VENUES: Json = {"venues": dict.fromkeys(("cedar", "dogwood", "elm", "fir")), "contracts": 200}


def run(*words: str, **variables: str) -> subprocess.CompletedProcess[str]:
    """`crossvenue`, without the variables that would send it to another cluster."""
    return subprocess.run(
        ["./crossvenue", *words],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
        env={name: value for name, value in os.environ.items() if not name.startswith("CROSSVENUE_")} | variables,
    )


def admin(trial: Trial, *words: str) -> subprocess.CompletedProcess[str]:
    return run("admin", *words, "--cluster", str(trial.cluster.folder / "cluster"))


def said(command: subprocess.CompletedProcess[str]) -> str:
    return f"exited {command.returncode}: {' '.join((command.stdout + command.stderr).split())[:260]}"


def reconfigure(router: Router, edit: Callable[[str], str]) -> None:
    """For its next start."""
    edited = config_of(router).with_name(f"edited-{router.id}.yaml")
    edited.write_text(edit(config_of(router).read_text()))
    router.command[router.command.index("--config") + 1] = str(edited)
