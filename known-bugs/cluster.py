"""Starts the product in the current directory with `./crossvenue up`, and controls its routers and venues."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from decimal import Decimal
from pathlib import Path

from procs import Failed, Process, wait_for
from web import Endpoint, Json

FIRST_BUILD_SEC = 900
RECOVERY_SEC = 60
Levels = Sequence[tuple[str, int]]


class Venue:
    def __init__(self, entry: Json) -> None:
        self.name: str = entry["name"]
        self.control = Endpoint(entry["control"])
        self.record = Path(entry["record"])
        self.parsed: list[Json] = []
        self.offset = 0

    def send(self, method: str, path: str, body: Json) -> None:
        answer = self.control.call(method, path, body, fresh=True)
        if not 200 <= answer.status < 300:
            raise Failed(f"{self.name}: {method} {path} {json.dumps(body)} gave {answer}")

    def book(self, contract: str, bids: Levels = (), asks: Levels = ()) -> None:
        self.send("PUT", f"/book/{contract}", {"bids": bids, "asks": asks})

    def faults(self, **shares: int) -> None:
        self.send("PUT", "/faults", shares)

    def settings(self, **values: int) -> None:
        self.send("PUT", "/settings", values)

    def whole_lines(self, offset: int = 0) -> bytes:
        if not self.record.exists():
            return b""
        with self.record.open("rb") as file:
            file.seek(offset)
            data = file.read()
        return data[: data.rfind(b"\n") + 1]

    def lines(self) -> list[Json]:
        """The venue's record so far."""
        data = self.whole_lines(self.offset)
        self.offset += len(data)
        self.parsed += [json.loads(raw, parse_float=Decimal) for raw in data.splitlines() if raw.strip()]
        return self.parsed


class Router:
    def __init__(self, entry: Json, folder: Path, operator_key: str) -> None:
        self.id: int = entry["id"]
        self.http = Endpoint(entry["http"])
        self.process = Process(entry["pid"])
        self.command: list[str] = entry["command"]
        self.data = Path(entry["dataDir"]).resolve()
        self.folder, self.operator_key = folder, operator_key
        self.saved = folder / f"saved-disk-{self.id}"
        self.restarts: list[subprocess.Popen[bytes]] = []
        self.killed = False

    def status(self) -> Json:
        if self.process.state() in ("T", "gone"):
            return {}
        return self.http.call("GET", "/v1/status", key=self.operator_key, timeout=2, fresh=True).body

    def role(self) -> str | None:
        """Its role in the only shard, if it says that it is ready."""
        status = self.status()
        return status["shards"][0]["role"] if status.get("ready") and status.get("shards") else None

    def kill(self) -> None:
        self.killed = True
        self.process.kill()
        self.http.idle.clear()

    def start(self) -> None:
        with (self.folder / f"router-{self.id}.log").open("ab") as log:
            self.restarts.append(
                subprocess.Popen(
                    self.command,
                    cwd=self.folder,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            )
        self.process, self.killed = Process(self.restarts[-1].pid), False

    def own_disk(self) -> Path:
        if self.folder / "cluster" not in self.data.parents:
            raise Failed(f"router {self.id}'s dataDir {self.data} is not inside --dir, so it will not be touched")
        return self.data


class Cluster:
    def __init__(self, entry: Json, folder: Path) -> None:
        self.folder = folder
        self.routers = [Router(router, folder, entry["operatorKey"]) for router in entry["routers"]]
        self.venues = {venue["name"]: Venue(venue) for venue in entry["venues"]}
        self.keys: dict[str, str] = {trader["name"]: trader["key"] for trader in entry["traders"]}

    def leader(self) -> Router:
        def only_leader() -> Router | None:
            leaders = [router for router in self.routers if router.role() == "leader"]
            return leaders[0] if len(leaders) == 1 else None

        return wait_for("exactly one ready leader", only_leader, RECOVERY_SEC, 0.1)

    def followers(self, leader: Router) -> list[Router]:
        return [router for router in self.routers if router is not leader]

    def crashed(self) -> list[int]:
        return [router.id for router in self.routers if not router.killed and not router.process.alive()]

    def heal(self) -> None:
        """Wakes or restarts every router, and waits until one leads and the others follow."""
        for router in self.routers:
            router.process.resume()
            if not router.process.alive():
                router.start()
        whole = ["follower"] * (len(self.routers) - 1) + ["leader"]
        wait_for(
            "every router to be ready, as leader or follower",
            lambda: sorted(str(router.role()) for router in self.routers) == whole,
            RECOVERY_SEC,
            0.1,
        )


@contextlib.contextmanager
def workspace(keep: bool) -> Iterator[Path]:
    """A temporary folder. Exits if there is no product, and turns SIGTERM into an exit so that clean-up runs."""
    if not Path("crossvenue").is_file():
        print("no product yet")
        sys.exit(1)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda received, _: sys.exit(128 + received))
    folder = Path(tempfile.mkdtemp(prefix="crossvenue-")).resolve()
    try:
        yield folder
    finally:
        if keep:
            print(f"files are kept in {folder}", file=sys.stderr)
        else:
            shutil.rmtree(folder, ignore_errors=True)


def read_cluster_file(up: subprocess.Popen[bytes], folder: Path) -> Json | None:
    if not Process(up.pid).alive():
        raise Failed(f"`up` exited: {(folder / 'up.log').read_text(errors='replace')[-600:]}")
    try:
        return json.loads((folder / "cluster" / "cluster.json").read_text())
    except (OSError, ValueError):
        return None


def stop(up: subprocess.Popen[bytes], owned: list[Process], restarts: list[subprocess.Popen[bytes]]) -> None:
    for process in owned:
        process.resume()
    root = Process(up.pid)
    root.signal(signal.SIGTERM)
    with contextlib.suppress(Failed):
        wait_for("`up` to stop", lambda: not root.alive(), 15)
    for started in (up, *restarts):  # reaped only here, so each pid still names the group that we made for it
        with contextlib.suppress(ProcessLookupError):
            os.killpg(started.pid, signal.SIGKILL)
        started.wait()
    for process in owned:
        process.signal(signal.SIGKILL)
