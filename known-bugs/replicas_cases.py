"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import os
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Ticket
from cluster import Cluster, Router
from disks import admin, configure, own_volume, ready, shaped, stalled, waiting_for
from market import expect
from procs import Failed
from trial import WITNESS_DIR, Script, Trial, comes_true, main, shut_down
from web import Answer, Json

PATIENCE_SEC = 30


def give_lead(cluster: Cluster, router: Router) -> None:
    def leads() -> bool:
        if (leader := cluster.leader()) is not router:
            admin(leader, "POST", "handover", {"to": router.id})
            time.sleep(1)
        return cluster.leader() is router

    expect(comes_true(leads, 60), f"router {router.id} does not get the lead, so nothing can be staged")


def applied(router: Router) -> int:
    return next((shard["appliedIndex"] for shard in router.status().get("shards", [])), 0)


def fill_log(trial: Trial, router: Router, entries: int) -> None:
    """Sends ioc orders that find nothing to take, until the log has grown by so many entries."""
    wanted, deadline = applied(router) + entries, time.monotonic() + 180

    def send(trader: str) -> None:
        while applied(router) < wanted and time.monotonic() < deadline:
            for _ in range(20):
                router.http.call("POST", "/v1/orders", trial.terms(size=1, limit="0.01"), trial.cluster.keys[trader])

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(send, trial.traders[:3]))
    expect(applied(router) >= wanted, "the log does not grow, so nothing can be staged")


def rest_an_order(trial: Trial) -> Ticket:
    trial.list_on("alder")
    ticket = trial.place(trial.ticket(trial.terms(limit="0.40", tif="gtc")))
    trial.rests(ticket, 100)
    trial.new_contract()
    return ticket


def cancel_is_saved(trial: Trial, ticket: Ticket, router: Router, awaited: Router) -> str:
    answers: list[Answer] = []
    began = time.monotonic()
    saved = comes_true(
        lambda: answers.append(trial.client.cancel(ticket, router)) or not answers[-1].unavailable, PATIENCE_SEC
    )
    expect(
        saved,
        f"with one stalled disk of three, a cancel got {answers[-1].status} for {PATIENCE_SEC} s, and "
        f"{len(trial.resting(ticket))} child still rests; router {awaited.id} waits for '{waiting_for(awaited)}'",
    )
    return f"the cancel was saved after {time.monotonic() - began:.1f} s"


@contextlib.contextmanager
def steady_orders(trial: Trial, router: Router, per_sec: int, in_each: int = 1) -> Iterator[None]:
    """So many batches a second, of ioc orders that find nothing to take."""
    over = threading.Event()

    def send(trader: str) -> None:
        due = time.monotonic()
        while not over.wait(max(0.0, (due := due + 4 / per_sec) - time.monotonic())):
            orders = [trial.terms(size=1, limit="0.01") for _ in range(in_each)]
            router.http.call("POST", "/v1/batch", {"submit": orders}, trial.cluster.keys[trader])

    with ThreadPoolExecutor(4) as pool:
        for trader in trial.traders[:4]:
            pool.submit(send, trader)
        try:
            yield
        finally:
            over.set()


@contextlib.contextmanager
def stalled_in_a_snapshot(volume: Path) -> Iterator[None]:
    draft = volume / "data" / "shard-0" / "raft" / "draft"
    for _ in range(8):
        expect(comes_true(draft.exists, 90, 0.002), "no snapshot is being written, so nothing can be staged")
        with stalled(volume):
            if draft.exists():
                yield
                return
    raise Failed("the disk never stalls in a snapshot, so nothing can be staged")


def snapshot_is_not_awaited_from_a_stalled_disk(trial: Trial) -> str:
    """A follower is paused, and falls behind a snapshot. The leader's disk stalls while it writes the next one, and the follower
    wakes, so two sound replicas of three are in touch. In the control the follower has woken before the stall."""
    cluster = trial.cluster
    sick, sound, behind = cluster.routers
    shut_down(sick)
    with own_volume(sick) as volume:
        cluster.heal()
        ticket = rest_an_order(trial)
        give_lead(cluster, sick)
        behind.process.pause()
        time.sleep(4)
        fill_log(trial, sick, 6_000)
        snapshot = volume / "data" / "shard-0" / "raft" / "snapshot"
        with steady_orders(trial, sound, 8, 100):
            expect(comes_true(snapshot.exists, 60), "the leader makes no snapshot, so nothing can be staged")
        if trial.control:
            cluster.heal()
        give_lead(cluster, sick)
        admin(sick, "PUT", "faults/slow", {"links": [], "syncMicros": 60_000})
        with steady_orders(trial, sound, 8, 100), stalled_in_a_snapshot(volume):
            behind.process.resume()
            time.sleep(1)
            return cancel_is_saved(trial, ticket, sound, behind)


def fill_up(volume: Path) -> None:
    expect(volume.is_mount(), f"{volume} is not mounted, so it will not be filled")
    with (volume / "junk").open("ab", buffering=0) as junk:
        for size in (1 << 20, 1 << 16, 1024, 1024):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(junk.fileno(), os.fstat(junk.fileno()).st_size, size)
            os.fsync(junk.fileno())


def pass_a_snapshot(trial: Trial, router: Router) -> None:
    """As far as the shard still commits: more entries than a leader keeps, and then more bytes than come between snapshots."""
    wanted = applied(router) + 6_000
    with steady_orders(trial, router, 400):
        comes_true(
            lambda: applied(router) >= wanted or not ready(router) and not comes_true(lambda: ready(router), 10),
            180,
            0.5,
        )
    with steady_orders(trial, router, 8, 100):
        comes_true((router.data / "shard-0" / "raft" / "snapshot").exists, PATIENCE_SEC)
        time.sleep(3)


def term(router: Router) -> int:
    return next((shard["term"] for shard in router.status().get("shards", [])), 0)


def catches_up(trial: Trial, behind: Router, full: Router, first_term: int) -> str:
    with steady_orders(trial, behind, 5):
        expect(
            comes_true(lambda: ready(behind), PATIENCE_SEC),
            f"after {PATIENCE_SEC} s, router {behind.id} is {applied(full) - applied(behind):,} entries behind, and waits for "
            f"'{waiting_for(behind)}'; the router whose disk is full is the ready {full.role()}, and waits for '{waiting_for(full)}'",
        )
    expect(
        trial.control or term(behind) == first_term or comes_true(lambda: waiting_for(full), 5),
        "the lead has moved, and the router whose disk is full names no trouble, so nothing can be staged",
    )
    return "the follower caught up"


def leaders_full_disk_keeps_no_follower_out(trial: Trial) -> str:
    """Another program fills the leader's disk while a follower is down. The follower misses a snapshot, and is started again.
    In the control the disk has room."""
    cluster = trial.cluster
    full, sound, behind = cluster.routers
    shut_down(full)
    with own_volume(full) as volume:
        cluster.heal()
        give_lead(cluster, full)
        first_term = term(full)
        behind.kill()
        if not trial.control:
            fill_up(volume)
        pass_a_snapshot(trial, sound)
        behind.start()
        expect(comes_true(behind.status, 60), "the router does not start, so nothing can be staged")
        return catches_up(trial, behind, full, first_term)


@contextlib.contextmanager
def own_witness_folder(cluster: Cluster) -> Iterator[Path]:
    """So that the mark of a reboot reaches no other cluster."""
    with tempfile.TemporaryDirectory(dir=WITNESS_DIR) as folder:
        configure(cluster, "witnessDir", folder)
        yield Path(folder)


def reboot_as_planned(router: Router, witnesses: Path) -> None:
    mark = witnesses / "crossvenue-rebooting"
    mark.touch()
    shut_down(router)
    for file in (mark, *witnesses.glob(f"crossvenue-*-router-{router.id}-shard-*")):
        file.unlink()
    router.start()


def planned_reboot_beside_a_stalled_disk_needs_no_operator(trial: Trial) -> str:
    """One router is out of service with a stalled disk, and another is rebooted as the runbook says. In the control the first
    router is killed instead."""
    cluster = trial.cluster
    sick, kept, rebooted = cluster.routers
    with own_witness_folder(cluster) as witnesses:
        shut_down(sick)
        with own_volume(sick) as volume:
            cluster.heal()
            ticket = rest_an_order(trial)
            give_lead(cluster, kept)
            if trial.control:
                sick.kill()
            with contextlib.nullcontext() if trial.control else stalled(volume):
                fill_log(trial, kept, 100)
                expect(
                    comes_true(lambda: "disk" in waiting_for(sick) or trial.control, 15),
                    "the stall goes unseen, so nothing can be staged",
                )
                time.sleep(10)
                reboot_as_planned(rebooted, witnesses)
                expect(comes_true(rebooted.status, 60), "the router does not start, so nothing can be staged")
                return cancel_is_saved(trial, ticket, kept, rebooted)


def shard_that_cannot_commit_can_be_stopped(trial: Trial) -> str:
    """One follower is down, and the other's disk stalls, so nothing commits. The leader must not pass for ready, and a kill or a
    pull must reach the resting child. In the control the second follower is killed instead."""
    cluster = trial.cluster
    sick, leader, dead = cluster.routers
    shut_down(sick)
    with own_volume(sick) as volume:
        cluster.heal()
        ticket = rest_an_order(trial)
        give_lead(cluster, leader)
        dead.kill()
        if trial.control:
            sick.kill()
        with contextlib.nullcontext() if trial.control else stalled(volume):
            orders = [trial.client.submit(trial.ticket(), leader).status for _ in range(3)]
            time.sleep(10)
            was_ready, awaited = ready(leader), waiting_for(leader)
            kill = admin(leader, "PUT", "kills", {"scope": "desk", "on": True})
            pulls = [admin(leader, "POST", "pull")]
            if pulls[0].status >= 300 and (rescue := leader.data / "rescue.key").exists():
                pulls.append(leader.http.call("POST", "/v1/admin/pull", None, rescue.read_text().strip(), fresh=True))
            stopped = comes_true(lambda: not trial.resting(ticket), 10)
            figure = (
                f"orders got {orders}; the leader is then {'' if was_ready else 'not '}ready, and waits for '{awaited}'; a kill got "
                f"{kill.status}, and pulls {[(pull.status, pull.body.get('detail')) for pull in pulls]}; "
                f"the child {'has gone' if stopped else 'still rests'}"
            )
            expect(stopped and not was_ready, figure)
    return figure


CASES: dict[Script, Json] = {
    shard_that_cannot_commit_can_be_stopped: shaped(3, 1),
    snapshot_is_not_awaited_from_a_stalled_disk: shaped(3, 1),
    leaders_full_disk_keeps_no_follower_out: shaped(3, 1),
    planned_reboot_beside_a_stalled_disk_needs_no_operator: shaped(3, 1),
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ["--router-heap", "512m"]))
