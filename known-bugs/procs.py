"""Signals for processes that we own. A pid is tied to its start time, so a reused pid is never signalled."""

import contextlib
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")


class Failed(Exception):
    """The product did not do what its interfaces say."""


def wait_for(what: str, probe: Callable[[], T | None], seconds: float = 30, every: float = 0.02) -> T:
    """Returns the first true value of `probe`."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise Failed(f"waited {seconds:g} s for {what}")
        time.sleep(every)
    return value


def stat(pid: int) -> list[str]:
    """The kernel's fields after the name: 0 is the state, 1 the parent, 3 the session, 19 the start time."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def descends_from(pid: int, root: int) -> bool:
    while pid > 1 and (fields := stat(pid)):
        if root in (pid, int(fields[3])):
            return True
        pid = int(fields[1])
    return False


class Process:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.started = stat(pid)[19:20]

    def state(self) -> str:
        fields = stat(self.pid)
        if not fields or fields[19:20] != self.started:
            return "gone"
        return "gone" if fields[0] in "ZX" and int(fields[17]) <= 1 else fields[0]  # 17 counts its threads

    def alive(self) -> bool:
        return self.state() != "gone"

    def signal(self, number: int) -> None:
        if self.alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        wait_for(f"pid {self.pid} to die", lambda: not self.alive())

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)
        wait_for(f"pid {self.pid} to stop", lambda: self.state() in ("T", "gone"))

    def resume(self) -> None:
        self.signal(signal.SIGCONT)


def attempt(step: Callable[[], None]) -> str | None:
    """What went wrong, if anything. An answer of the wrong shape fails one case, not the run."""
    try:
        step()
    except Failed as failure:
        return " ".join(str(failure).split())
    except (LookupError, TypeError, ValueError, ArithmeticError, OSError) as error:
        return f"unexpected {type(error).__name__}: {error}"
    return None
