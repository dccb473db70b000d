"""Each case shows an open bug, on a cluster of its own."""

import socket
import sys
import threading
import time

import trial
from calls import buy, operate
from cluster import Router
from fix_wire import Engine, Line
from market import expect
from outages import Wide, leads
from procs import wait_for
from trial import TWO_VENUES, Script, Trial, comes_true, contract_of_each_shard, main
from web import Json


def sized(routers: int, shards: int) -> Json:
    return TWO_VENUES | {"cluster": {"routers": routers, "shards": shards, "replicas": 3}}


def lose_shard(trial: Trial, lost: int) -> list[Router]:
    """Two routers crash, and with them only that shard's majority. In a control one crashes. Returns the others."""
    homes = {shard["shard"]: set(shard["routers"]) for shard in operate(trial, "GET", "placement").body["shards"]}
    pairs = [
        (a, b)
        for a in homes[lost]
        for b in homes[lost]
        if a < b and not any({a, b} <= routers for shard, routers in homes.items() if shard != lost)
    ]
    expect(pairs, f"the shards are on {homes}, so nothing can be staged")
    pair = min(pairs, key=lambda pair: sum(number in routers for number in pair for routers in homes.values()))
    for number in pair[: 1 if trial.control else 2]:
        trial.cluster.routers[number].kill()
    living = [router for router in trial.cluster.routers if not router.killed]
    for shard in homes.keys() - (set() if trial.control else {lost}):
        wait_for(f"a leader of shard {shard}", lambda: any(leads(router, shard) for router in living))
    return living


class LeasedEngine(Engine):
    """It has a lease of 3 s, and sends five heartbeats a second. From a second after a Logout it tries every router in turn, with no pause."""

    router = 0
    shut_out_sec = 0.0  # the longest time for which no router took its connection

    def dial(self) -> None:
        began = time.monotonic()
        while not self.open and time.monotonic() < began + 20:
            try:
                self.line = Line(
                    socket.create_connection(("127.0.0.1", self.ports[self.router % len(self.ports)]), timeout=1)
                )
                self.next_out = self.next_in = 1
                self.send("A", f"98=0|108=1|141=Y|554={self.key}|20101=3000|")
                self.open = True
            except OSError:
                self.router += 1
                time.sleep(0.01)
        self.shut_out_sec = max(self.shut_out_sec, time.monotonic() - began)

    def keep_alive(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.dial()
            try:
                if any(message[35] == "5" for message in self.listen(0.2)):
                    self.hang_up()
                    time.sleep(1)
                elif self.open:
                    self.send("0")
            except OSError:
                self.open = False


def lost_shard_costs_no_live_engine_its_lease(trial: Trial) -> str:
    """Shard 1 loses its majority. Each router has two live engines, each with a lease of 3 s and a bid on shard 0.
    In the control shard 1 keeps its majority."""
    trial.contract = contract_of_each_shard(trial)[0]
    engines = [LeasedEngine(trial.cluster, trader) for trader in trial.traders[: 2 * len(trial.cluster.routers)]]
    over = threading.Event()

    def live(router: int, engine: LeasedEngine) -> None:
        engine.router = router
        engine.keep_alive(8)
        engine.send("D", buy(trial, "quote", limit="0.30", tif="1"))
        while not over.is_set():
            engine.keep_alive(1)

    def resting() -> int:
        return sum(child.left for child in trial.children()) // 100

    for each in enumerate(engines):
        threading.Thread(target=live, args=each, daemon=True).start()
    try:
        expect(
            comes_true(lambda: resting() == len(engines), 25), f"only {resting()} bids rest, so nothing can be staged"
        )
        lose_shard(trial, 1)
        time.sleep(6)
        expect(resting() == len(engines), "a lease lapsed before any Logout, so nothing can be staged")
        time.sleep(12)
        figure = (
            f"{resting()} of {len(engines)} live engines' bids still rest, and no router took a connection for "
            f"{max(engine.shut_out_sec for engine in engines):.1f} s"
        )
        expect(resting() == len(engines), figure)
        return figure
    finally:
        over.set()


def lease_of_a_second_logon_holds(trial: Trial) -> str:
    """An engine resets its session with a second Logon, which asks for a lease of 3 s. It bids, and dies. In the control its first Logon asks too."""
    engine = LeasedEngine(trial.cluster, trial.traders[0])
    if trial.control:
        engine.keep_alive(2)
    else:
        engine.log_on()
        engine.listen(2)
    engine.next_out, engine.next_in, engine.heard = 1, 1, []
    engine.send("A", f"98=0|108=1|141=Y|554={engine.key}|20101=3000|")
    if engine.until("an answer to the Logon", lambda message: message[35] in "A35")[35] != "A":
        return "the second Logon was refused"
    engine.send("D", buy(trial, "quote", limit="0.30", tif="1"))
    engine.report("quote", "0")
    engine.hang_up()
    time.sleep(12)
    left = sum(child.left for child in trial.children())
    expect(
        not left,
        f"a Logon with a lease of 3 s was accepted, and 12 s after the engine died {left} of its bid still rest",
    )
    return "the bid went with its lease"


CASES: dict[Script, Json] = {
    lost_shard_costs_no_live_engine_its_lease: sized(5, 2),
    lease_of_a_second_logon_holds: TWO_VENUES,
}

if __name__ == "__main__":
    trial.Cluster = Wide  # type: ignore[misc]
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
