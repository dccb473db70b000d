"""Each case shows an open bug, on a cluster of its own."""

import sys

from calls import amend, read
from market import expect
from trial import TWO_VENUES, Script, Trial, main
from web import Json


def bid(trial: Trial, **more: object):
    ticket = trial.place(trial.ticket(trial.terms(limit="0.30", tif="gtc") | more))
    trial.rests(ticket, 100)
    return ticket


def refused_amendment_saves_nothing(trial: Trial) -> str:
    """40 of 100 have filled. An amendment to 30 is refused, and sent again as 50. The control leaves the first out."""
    ticket = bid(trial, venues=["alder"])
    trial.venues["alder"].book(trial.contract, [], [("0.20", 40)])
    before = trial.until(ticket, "fill 40", lambda order: order["filled"] == 40)
    first = None if trial.control else amend(trial, ticket, {"amendId": "a1", "size": 30})
    moved = read(trial, ticket)["version"] - before["version"]
    second = amend(trial, ticket, {"amendId": "a1", "size": 50})
    figure = f"the first got {first and first.body.get('code')}, the version moved by {moved}, and the second got {second.status} {second.body.get('detail')}"
    expect(second.status == 202, figure)
    return figure


CASES: dict[Script, Json] = {
    refused_amendment_saves_nothing: TWO_VENUES,
}
if __name__ == "__main__":
    sys.exit(main(__doc__, CASES))
