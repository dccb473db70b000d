"""Each case shows an open bug, on a cluster of its own."""

import contextlib
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from calls import change
from cluster import Router
from market import expect
from procs import wait_for
from trial import TWO_VENUES, Script, Trial, comes_true, main
from web import Json

LARGE_BOOK = 120_000
QUOTES = 200
CANCELLED_SEC = 10


def key(trial: Trial, trader: int) -> str:
    return trial.cluster.keys[trial.traders[trader]]


def gtc(name: str, contract: str, side: str, limit: str, **more: object) -> Json:
    return {
        "clientOrderId": name,
        "contract": contract,
        "side": side,
        "size": 10,
        "limit": limit,
        "timeInForce": "gtc",
        **more,
    }


def enter(trial: Trial, router: Router, trader: int, orders: list[Json], seconds: float = 240) -> int:
    """Sends the orders in batches, and repeats those that find no room, for so long. Returns how many entered."""
    deadline, left, entered = time.monotonic() + seconds, list(orders), 0
    while left and time.monotonic() < deadline:
        results = router.http.call("POST", "/v1/batch", {"submit": left[:100]}, key(trial, trader), 30).body.get(
            "submit", []
        )
        again = [order for order, result in zip(left, results) if result["status"] in (429, 503, 504)]
        entered += sum(result["status"] in (200, 201) for result in results)
        left[: len(results)] = again
        time.sleep(0.05 if again or not results else 0)
    return entered


@contextlib.contextmanager
def repeating(step: Callable[[str], object], threads: int, pause: float, seconds: float = 90) -> Iterator[None]:
    """Meanwhile each thread calls the step, each time with a new name, for at most so long."""
    over, deadline = threading.Event(), time.monotonic() + seconds

    def repeat(thread: int) -> None:
        for turn in range(int(seconds / pause)):
            if over.wait(pause) or time.monotonic() > deadline:
                return
            step(f"n{thread}-{turn}")

    with ThreadPoolExecutor(threads) as pool:
        pool.map(repeat, range(threads))
        try:
            yield
        finally:
            over.set()


def resting_children(trial: Trial) -> int:
    return sum(
        venue.control.call("GET", "/stats", fresh=True).body["restingChildren"] for venue in trial.venues.values()
    )


def quotes_end_beside_lapses(trial: Trial, what: str, stop: Callable[[Router], None]) -> str:
    """One trader has a large book, and lets short leases lapse. Another's quotes are then stopped. A control has no such leases."""
    leader = trial.cluster.leader()
    trial.list_on("alder")
    trial.show("alder", [("0.20", 100)], [("0.60", 100)])
    change(trial, "PATCH", f"traders/{trial.traders[0]}/limits", {"messagesPerSec": 20_000})  # only to save time
    book = [
        gtc(f"b{n}", f"C{50 + n % 50}", "buy", "0.001") for n in range(LARGE_BOOK)
    ]  # below any tick, so they have no children
    expect(enter(trial, leader, 0, book) == LARGE_BOOK, "the large book did not enter, so nothing can be staged")
    leader.http.call("PUT", "/v1/leases/quoter", {"ttlMs": 600_000}, key(trial, 1))
    enter(trial, leader, 1, [gtc(f"q{n}", trial.contract, "buy", "0.40", lease="quoter") for n in range(QUOTES)])
    expect(
        comes_true(lambda: resting_children(trial) == QUOTES, 30), "the quotes do not rest, so nothing can be staged"
    )

    def begin_lease(name: str) -> None:
        leader.http.call("PUT", f"/v1/leases/{'kept' if trial.control else name}", {"ttlMs": 1000}, key(trial, 0))

    with repeating(begin_lease, 5, 0.045):
        time.sleep(20)
        stop(leader)
        began = time.monotonic()
        comes_true(lambda: not resting_children(trial), CANCELLED_SEC)
        took, left = time.monotonic() - began, resting_children(trial)
        trial.venues["alder"].book(trial.contract, [], [("0.20", 10 * QUOTES)])
        filled = sum(trial.filled_at().values())
    expect(
        not left,
        f"{took:.0f} s after {what}, {left} of {QUOTES} quotes still rested, and {filled} contracts then filled",
    )
    return f"all {QUOTES} quotes were gone {took:.1f} s after {what}"


def lapse_is_not_held_up_by_anothers_leases(trial: Trial) -> str:
    """A dead bot's quotes are cancelled, whatever another trader does with leases."""

    def lapse(router: Router) -> None:
        wait_for(
            "a last renewal",
            lambda: router.http.call("PUT", "/v1/leases/quoter", {"ttlMs": 1000}, key(trial, 1)).status == 200,
        )
        time.sleep(1)

    return quotes_end_beside_lapses(trial, "their lease lapsed", lapse)


CASES: dict[Script, Json] = {
    lapse_is_not_held_up_by_anothers_leases: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--no-frugal", "--router-heap", "1g")))
