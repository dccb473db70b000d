"""Each case shows an open bug, on a cluster of its own."""

import socket
import sys
import time

from calls import ask, buy, operate
from cluster import Router
from fix_wire import Engine, Line
from market import expect
from trial import TWO_VENUES, Script, Trial, comes_true, main
from web import Json


def choose_the_leader(trial: Trial) -> Router:
    """An operator's choice suspends the moves for speed."""
    chosen = trial.cluster.followers(trial.cluster.leader())[0]
    operate(trial, "POST", "handover", {"to": chosen.id})
    expect(comes_true(lambda: chosen.role() == "leader", 20), "the handover failed, so nothing can be staged")
    return chosen


def stalling_router_costs_no_lease(trial: Trial) -> str:
    """An engine with a lease of 3 s sends four heartbeats a second. Its router, a follower, stands still four times for 1.3 s.

    It wakes for 0.2 s in between, and reads them. The engine's bid stays, unless it was logged out. In the control it wakes for 2 s.
    """
    router = trial.cluster.followers(choose_the_leader(trial))[0]
    session = Engine(trial.cluster, trial.traders[0])
    session.line, session.open = (
        Line(socket.create_connection(("127.0.0.1", session.ports[router.id]), timeout=5)),
        True,
    )
    session.send("A", f"98=0|108=1|141=Y|554={session.key}|20101=3000|")

    def beat(seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while session.open and (left := deadline - time.monotonic()) > 0:
            session.send("0")
            session.listen(min(0.25, left))

    beat(8)
    session.send("D", buy(trial, "a", limit="0.47", tif="1"))
    beat(3)
    path = f"/v1/orders/{session.report('a', '0')[37]}"
    expect(
        ask(trial, "GET", path).body.get("status") == "working" and router.role() == "follower",
        "no bid rests, so nothing can be staged",
    )
    for _ in range(4):
        router.process.pause()
        beat(1.3)
        router.process.resume()
        beat(2 if trial.control else 0.2)
    beat(1)
    order = ask(trial, "GET", path).body
    figure = f"the session is {'up' if session.open else 'closed'}, and its bid is {order.get('status')} ({order.get('reason')})"
    expect(order.get("reason") != "lease" or not session.open, figure)
    return figure


CASES: dict[Script, Json] = {
    stalling_router_costs_no_lease: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
