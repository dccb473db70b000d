"""What the checks of found faults share: a fresh cluster for each case, witnesses, and the command line."""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from calls import change, operate
from client import Ticket
from cluster import FIRST_BUILD_SEC, Cluster, Router, read_cluster_file, stop, workspace
from market import SCENARIO, Case, Child, expect
from procs import Failed, Process, attempt, descends_from, wait_for
from web import Json

WITNESS_DIR = Path("/dev/shm")
TWO_VENUES = {"venues": dict.fromkeys(("cedar", "dogwood", "elm", "fir"))}


class Trial(Case):
    """A case with a cluster to itself. A control leaves out the trigger, or is small, and so should hold on any build."""

    def __init__(self, cluster: Cluster, control: bool) -> None:
        super().__init__(cluster)
        self.control = control

    def list_on(self, *venues: str) -> None:
        listings = [{"venue": venue, "symbol": self.contract} for venue in venues]
        change(self, "PUT", f"contracts/{self.contract}", {"listings": listings})

    def resting(self, ticket: Ticket) -> list[Child]:
        """The order's children that are in a venue's book now."""
        rested = {line["id"] for venue in self.venues.values() for line in venue.lines() if line["event"] == "rest"}
        return [child for child in self.children(ticket) if child.left and child.order["id"] in rested]

    def rests(self, ticket: Ticket, size: int, seconds: float = 10) -> list[Child]:
        wait_for(
            f"{size} of {ticket.order_id} to rest on the venues",
            lambda: sum(child.left for child in self.resting(ticket)) == size,
            seconds,
        )
        return self.resting(ticket)

    def deaths(self) -> str:
        return f"routers {dead} exited by themselves" if (dead := self.cluster.crashed()) else ""


Script = Callable[[Trial], str]  # returns its figure, or raises Failed


def expect_none(*problems: str) -> None:
    expect(not any(problems), "; ".join(filter(None, problems)))


def comes_true(probe: Callable[[], object], seconds: float, every: float = 0.1) -> bool:
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(every)
    return True


def shut_down(router: Router) -> None:
    router.killed = True
    router.process.signal(signal.SIGTERM)
    wait_for(f"router {router.id} to stop on SIGTERM", lambda: not router.process.alive())
    router.http.idle.clear()


def lose_witnesses(router: Router) -> None:
    """What a reboot does to a router that is not running. Its own alone, by the name that docs/replication.md gives."""
    named = re.search(r"^cluster (\w+)$", (router.own_disk() / "identity").read_text(), re.MULTILINE)
    found = list(WITNESS_DIR.glob(f"crossvenue-{named[1]}-router-{router.id}-shard-*")) if named else []
    expect(found, f"router {router.id} has no witness where docs/replication.md says, so a reboot cannot be staged")
    for witness in found:
        witness.unlink()


def contract_of_each_shard(trial: Trial) -> dict[int, str]:
    """Found by where admin health counts a resting order, which is then cancelled."""
    found: dict[int, str] = {}

    def busy() -> list[int]:
        return [shard["shard"] for shard in operate(trial, "GET", "health").body["shards"] if shard["openOrders"]]

    for _ in range(30):
        trial.new_contract()
        ticket = trial.place(trial.ticket(trial.terms(limit="0.40", tif="gtc")))
        trial.rests(ticket, 100)
        found.setdefault(wait_for("a shard to count the order", busy, 10)[0], trial.contract)
        trial.cancel(ticket)
        trial.ends(ticket, "cancelled", 0)
        wait_for("no shard to count the order", lambda: not busy(), 10)
        if len(found) == 2:
            return found
    raise Failed(f"30 contracts are all on shard {list(found)}, so nothing can be staged")


def config_of(router: Router) -> Path:
    return Path(router.command[router.command.index("--config") + 1])


@contextlib.contextmanager
def launched(checkout: Path, scenario: Json, folder: Path, options: Sequence[str] = ()) -> Iterator[Cluster]:
    """As `cluster.running`, but from any checkout, with options for `up`, and on a folder that may hold a cluster."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.json").write_text(json.dumps(scenario, indent=1))
    (folder / "cluster" / "cluster.json").unlink(missing_ok=True)
    command = [
        "./crossvenue",
        "up",
        "--scenario",
        str(folder / "scenario.json"),
        "--dir",
        str(folder / "cluster"),
        *options,
    ]
    with (folder / "up.log").open("wb") as log:
        up = subprocess.Popen(
            command, cwd=checkout, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    owned: list[Process] = []
    routers: list[Router] = []
    try:
        entry = wait_for("cluster.json", lambda: read_cluster_file(up, folder), FIRST_BUILD_SEC, 0.1)
        pids = [part["pid"] for part in entry["routers"] + entry["venues"]]
        owned = [Process(pid) for pid in pids if descends_from(pid, up.pid)]
        if len(owned) < len(pids):
            raise Failed("cluster.json names a pid that is not a live process started by `up`")
        cluster = Cluster(entry, folder)
        routers = cluster.routers
        cluster.heal()
        yield cluster
    finally:
        stop(up, owned, [restart for router in routers for restart in router.restarts])


def report(name: str, step: Callable[[], str]) -> bool:
    """Prints one line about the step, and says whether it held."""
    figures: list[str] = []
    began = time.monotonic()
    problem = attempt(lambda: figures.append(step()))
    print(
        f"{'FAIL' if problem else 'ok  '} {name} ({time.monotonic() - began:.0f} s): {problem or figures[0]}",
        flush=True,
    )
    return not problem


def main(description: str | None, cases: Mapping[Script, Json], options: Sequence[str] = ()) -> int:
    """Each case comes with the top-level keys in which its scenario differs from the still market."""
    scripts = {script.__name__: script for script in cases}
    parser = argparse.ArgumentParser(description=description, epilog="cases: " + " ".join(scripts))
    parser.add_argument("cases", nargs="*", metavar="NAME")
    parser.add_argument("--control", action="store_true", help="leave out each trigger, to show that the case can hold")
    parser.add_argument("--keep", action="store_true", help="keep the logs and records")
    args = parser.parse_args()
    if unknown := set(args.cases) - scripts.keys():
        parser.error(f"no such case: {' '.join(sorted(unknown))}")

    def play(script: Script, folder: Path) -> str:
        with launched(Path.cwd(), SCENARIO | cases[script], folder / script.__name__, options) as cluster:
            trial = Trial(cluster, args.control)
            figure = script(trial)
            expect_none(trial.deaths())
            return figure

    with workspace(args.keep) as folder:
        held = [report(name, lambda: play(scripts[name], folder)) for name in dict.fromkeys(args.cases or scripts)]
    print(f"{'controls only: ' if args.control else ''}{sum(held)} passed, {len(held) - sum(held)} failed")
    return 0 if all(held) else 1
