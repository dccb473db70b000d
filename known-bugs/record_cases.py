"""Each case shows an open bug, on a cluster of its own."""

import json
import sys
import time

from client import Ticket
from market import expect
from trial import Script, Trial, comes_true, lose_witnesses, main
from web import Json

ONLY_ALDER = {"venues": dict.fromkeys(("birch", "cedar", "dogwood", "elm", "fir"))}
TRAIL_SEC = 2  # the trail is written every 50 ms


def staged(holds: object, otherwise: str) -> None:
    expect(holds, f"{otherwise}, so nothing can be staged")


def bid(trial: Trial, **more: object) -> Ticket:
    ticket = trial.place(trial.ticket(trial.terms(limit="0.30", tif="gtc") | more))
    trial.rests(ticket, 100)
    return ticket


def trail_names_a_trader_who_was_refused_after_a_power_cut(trial: Trial) -> str:
    """All lose power, and one router is back. It refuses a submit, and its trail says whose and what. In the control all are back."""
    router, name = trial.cluster.routers[0], trial.traders[0]
    bid(trial)
    for each in trial.cluster.routers:
        each.process.pause()
    for each in trial.cluster.routers:
        each.kill()
        lose_witnesses(each)
    trial.cluster.heal() if trial.control else router.start()
    staged(comes_true(router.status, 60), "the router did not start")
    terms = trial.terms() | {"clientOrderId": "after-the-cut"}
    answer = trial.client.call(router, name, "POST", "/v1/orders", terms)
    trial.cluster.heal()  # the line may wait until the key can be confirmed
    time.sleep(TRAIL_SEC)
    lines = [
        line
        for path in sorted(router.data.glob("audit/*.jsonl"))
        for line in path.read_text().splitlines()
        if "POST /v1/orders" in line
    ]
    expect(lines, f"the submit got {answer.status}, and the trail has no line for it")
    line = json.loads(lines[-1])
    expect(
        line.keys() & {"trader", "keyId"} and "after-the-cut" in line.get("terms", ""),
        f"a submit with a valid key got {answer.status}, and its line has only {sorted(line)}",
    )
    return f"the submit got {answer.status}, and its line has its sender and terms"


CASES: dict[Script, Json] = {
    trail_names_a_trader_who_was_refused_after_a_power_cut: ONLY_ALDER,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
