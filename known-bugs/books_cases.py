"""Each case shows an open bug, on a cluster of its own."""

import os
import subprocess
import sys
import time

from client import Ticket
from market import RECORD_SEC, expect
from procs import wait_for
from trial import TWO_VENUES, Script, Trial, main
from web import Json


def trade(trial: Trial, side: str, size: int, price: str, venue: str = "alder") -> Ticket:
    """The first trader takes all that another firm shows."""
    trial.show(venue, **{"asks" if side == "buy" else "bids": [(price, size)]})
    terms = trial.terms(side, size, "0.99" if side == "buy" else "0.01") | {"workForMs": 5000}
    ticket = trial.place(trial.ticket(terms))
    trial.ends(ticket, "filled", size)
    return ticket


def held_at_venue(trial: Trial, venue: str = "alder") -> int:
    """The desk's position in the current contract, by the venue's record."""
    time.sleep(RECORD_SEC)
    lines = trial.venues[venue].lines()
    signs = {
        line["id"]: 1 if line["side"] == "buy" else -1
        for line in lines
        if line["event"] == "order" and line["contract"] == trial.contract
    }
    return sum(
        signs.get(line["id"], 0) * line["size"] * (1 if line["event"] == "fill" else -1)
        for line in lines
        if line["event"] in ("fill", "bust")
    )


def command(trial: Trial, *words: str) -> subprocess.CompletedProcess[str]:
    """`crossvenue`, without the variables that would send it to another cluster. A thousand bookings can take minutes."""
    elsewhere = ("CROSSVENUE_URL", "CROSSVENUE_KEY", "CROSSVENUE_CA", "CROSSVENUE_CLUSTER")
    return subprocess.run(
        ["./crossvenue", *words, "--cluster", str(trial.cluster.folder / "cluster")],
        env={name: value for name, value in os.environ.items() if name not in elsewhere},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=300,
    )


def forbidden_request_keeps_its_terms(trial: Trial) -> str:
    """A trader tries to raise their own limit. In the control an operator raises it."""
    router = trial.cluster.leader()
    key = router.operator_key if trial.control else trial.cluster.keys[trial.traders[0]]
    status = router.http.call(
        "PATCH", f"/v1/admin/traders/{trial.traders[0]}/limits", {"position": 987654}, key, fresh=True
    ).status
    line = wait_for(
        "the line in the audit trail",
        lambda: next(
            (
                line
                for file in (router.data / "audit").glob("*.jsonl")
                for line in file.read_text().splitlines()
                if "/limits" in line
            ),
            None,
        ),
        10,
        0.5,
    )
    expect("987654" in line, f"the request got {status}, and its line has no terms: {line[:220]}")
    return f"the request got {status}, and its line has the terms"


CASES: dict[Script, Json] = {
    forbidden_request_keeps_its_terms: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
