"""Each case shows an open bug, on a cluster of its own."""

import sys
import time

from calls import amend, read
from market import expect
from trial import Script, Trial, comes_true, main
from web import Json


def staged(holds: object, otherwise: str) -> None:
    expect(holds, f"{otherwise}, so nothing can be staged")


def starved(trial: Trial, venue: str, then=lambda: None) -> str:
    """A bid of 1,000 at 0.50 sends 10 to take at 0.40, and that child is lost. The 990 rest on alder. The limit is lowered to 0.35.

    Alder then offers 1,000 at 0.25.
    """
    trial.show(venue, asks=[("0.40", 10)])
    trial.venues[venue].faults(lostOrder=1, lostAnswer=int(venue == "birch"))
    ticket = trial.place(trial.ticket(trial.terms(size=1000, limit="0.50", tif="gtc") | {"venues": ["alder", venue]}))
    time.sleep(0.05)
    trial.venues[venue].book(trial.contract)
    then()
    resting = trial.rests(ticket, 990, 20)
    staged({child.venue for child in resting} == {"alder"}, "the rest is not on alder")
    answer = amend(trial, ticket, {"amendId": "q-1", "limit": "0.45" if trial.control else "0.35"})
    staged(answer.status == 202, f"the amendment got {answer}")
    time.sleep(3)
    rests = sum(child.left for child in trial.resting(ticket))
    trial.venues["alder"].book(trial.contract, [], [("0.25", 1000)])
    comes_true(lambda: trial.filled_at(ticket), 20, 0.5)
    order = read(trial, ticket)
    figure = (
        f"beside an unknown child of 10, {rests} rested, and {trial.filled_at(ticket) or 'nothing'} filled in up to 20 s; "
        f"the order is {order['status']} ({order.get('reason')})"
    )
    expect(trial.filled_at(ticket) == {"alder": 990}, figure)
    return figure


def lost_child_starves_no_amended_order(trial: Trial) -> str:
    """Fir's finality is `none`."""
    return starved(trial, "fir", lambda: trial.venues["fir"].faults(lostOrder=0))


DEAR = {"fee": {"maker": {"flat": "0.03"}}}
VENUES = {"venues": {"cedar": None, "dogwood": None, "elm": None, "birch": DEAR, "fir": DEAR | {"finality": "none"}}}
CASES: dict[Script, Json] = {
    lost_child_starves_no_amended_order: VENUES,
}
if __name__ == "__main__":
    sys.exit(main(__doc__, CASES))
