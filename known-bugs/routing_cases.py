"""Each case shows an open bug, on a cluster of its own."""

import itertools
import sys
import time
from decimal import Decimal

from client import FINAL
from market import RECORD_SEC, expect
from procs import wait_for
from trial import Script, Trial, comes_true, expect_none, main
from web import Answer, Json

VENUES = ("alder", "birch", "cedar", "dogwood", "elm", "fir")
FREE = {"taker": None, "maker": None, "roundTo": "0.000001", "rounding": "up"}
NEAR = {"finality": "ordered", "tick": "0.01", "fee": FREE, "latencyMs": {"median": 2, "p99": 3}, "feedLagMs": 2}
REFUSED = (400, 409, 422)
WITHIN_LIMIT_SEC = 0.035  # between children, for a venue that takes 40 messages a second
IDS = itertools.count()


def market(**settings: Json) -> Json:
    """Only these venues, each near and free unless its settings say otherwise."""
    return {"venues": {name: NEAR | settings[name] if name in settings else None for name in VENUES}}


def far(one_way_ms: int) -> Json:
    return {"latencyMs": {"median": one_way_ms, "p99": one_way_ms + 1}}


def staged(holds: object, otherwise: str) -> None:
    expect(holds, f"{otherwise}, so nothing can be staged")


def call(trial: Trial, method: str, path: str, body: Json | None = None, trader: int = 0) -> Answer:
    """Repeats the call while the cluster is unavailable, for up to 15 s, and fails as soon as a router has died."""
    deadline = time.monotonic() + 15
    while True:
        expect_none(trial.deaths())
        answer = trial.client.call(trial.any_router(), trial.traders[trader], method, path, body)
        if not answer.unavailable or time.monotonic() > deadline:
            return answer
        time.sleep(0.1)


def terms(
    trial: Trial, side: str = "buy", size: float = 100, limit: str = "0.55", tif: str = "ioc", **more: object
) -> Json:
    return {
        "clientOrderId": f"r{next(IDS)}",
        "contract": trial.contract,
        "side": side,
        "size": size,
        "limit": limit,
        "timeInForce": tif,
        **more,
    }


def send(trial: Trial, order: Json, trader: int = 0) -> str:
    answer = call(trial, "POST", "/v1/orders", order, trader)
    staged(answer.status in (200, 201), f"a good order got {answer}")
    return answer.body["orderId"]


def read(trial: Trial, order_id: str, trader: int = 0) -> Json:
    return call(trial, "GET", f"/v1/orders/{order_id}", trader=trader).body


def ended(trial: Trial, order_id: str, trader: int = 0) -> Json:
    wait_for(f"{order_id} to end", lambda: read(trial, order_id, trader).get("status") in FINAL, 20, 0.05)
    return read(trial, order_id, trader)


def fills_whole(trial: Trial, order: Json, trader: int = 0) -> None:
    done = ended(trial, send(trial, order, trader), trader)
    staged(done["status"] == "filled", f"an order for {order['size']} ended {done['status']} with {done['filled']}")


def by_venue(trial: Trial, order_id: str) -> dict[str, float]:
    """What the order has filled, by the venues' records."""
    time.sleep(RECORD_SEC)
    totals = {
        name: sum(
            Decimal(line["size"])
            for line in venue.lines()
            if line["event"] == "fill" and line["id"].startswith(f"{order_id}-")
        )
        for name, venue in trial.venues.items()
    }
    return {name: float(size) for name, size in totals.items() if size}


def resting(trial: Trial, order_id: str, trader: int = 0) -> dict[str, float]:
    sizes: dict[str, float] = {}
    for child in read(trial, order_id, trader).get("children", []):
        if child["state"] == "working":
            sizes[child["venue"]] = sizes.get(child["venue"], 0) + float(child["size"] - child["filled"])
    return sizes


def await_rests(trial: Trial, venue: str, count: int, by: float) -> None:
    def rested() -> int:
        return sum(line["event"] == "rest" for line in trial.venues[venue].lines())

    comes_true(lambda: rested() >= count, by - time.time())
    staged(rested() == count, f"{rested()} children have rested on {venue}, and not {count}")


def order_beside_a_close_comes_to_rest(trial: Trial) -> str:
    """A trader holds 100 on each venue, rests a close of 100, and then offers 100 more. In the control neither is reduceOnly.

    A chase may be short by luck, so this is played on three contracts.
    """
    return "; ".join(offer_beside_a_close(trial) for _ in range(3))


def offer_beside_a_close(trial: Trial) -> str:
    trial.new_contract()
    for venue in trial.venues:
        trial.show(venue, asks=[("0.50", 100)])
    fills_whole(trial, terms(trial, size=200))
    for venue in trial.venues:
        trial.show(venue, [("0.48", 100)], [("0.52", 100)])
    close = send(trial, terms(trial, "sell", 100, "0.52", "gtc", reduceOnly=not trial.control))
    staged(comes_true(lambda: sum(resting(trial, close).values()) == 100, 10), "the close does not rest")
    return both_rest(trial, close, send(trial, terms(trial, "sell", 100, "0.52", "gtc")))


def both_rest(trial: Trial, close: str, other: str) -> str:
    time.sleep(10)
    children = sum(
        len(order["children"]) + order.get("trimmedChildren", 0) for order in (read(trial, close), read(trial, other))
    )
    order, rests = read(trial, other), resting(trial, other)
    expect_none(
        "" if rests else f"after 10 s the later order rests nowhere, and is {order['status']} ({order.get('reason')})",
        "" if children <= 20 else f"the two orders have had {children} children on a still market",
    )
    return f"the later order rests as {rests}, after {children} children in all"


def paying_for_speed_fills_no_less(trial: Trial) -> str:
    """Far birch offers 1,000 at 0.50, and near alder 40.37 at 0.51. In the control the order for 100 pays nothing for speed."""
    for _ in range(6):
        trial.show("alder", asks=[("0.50", 5)])
        trial.show("birch", asks=[("0.50", 5)])
        fills_whole(trial, terms(trial, size=10))
        trial.new_contract()
    trial.show("alder", asks=[("0.51", 40.37)])
    trial.show("birch", asks=[("0.50", 1000)])
    order_id = send(trial, terms(trial, payForSpeed="0" if trial.control else "0.02"))
    order = ended(trial, order_id)
    expect(
        order["status"] == "filled",
        f"birch alone could fill all 100, but the order ended {order['status']} ({order.get('reason')}) with {by_venue(trial, order_id)}",
    )
    return f"it filled {by_venue(trial, order_id)}"


def smaller_sizes_keep_their_places(trial: Trial) -> str:
    """Birch can reduce orders, and takes 40 messages a second. A trader halves 60 bids there in one batch.

    In the control the trader halves them one by one, within that limit.
    """
    orders = [send(trial, terms(trial, limit="0.30", tif="gtc", venues=["birch"])) for _ in range(60)]
    await_rests(trial, "birch", 60, time.time() + 15)
    time.sleep(2)
    changes = [{"orderId": order_id, "amendId": f"r{next(IDS)}", "size": 50} for order_id in orders]
    for batch in [[change] for change in changes] if trial.control else [changes]:
        answer = call(trial, "POST", "/v1/batch", {"amend": batch})
        staged(answer.status == 200, f"a batch got {answer}")
        time.sleep(2 * WITHIN_LIMIT_SEC)
    staged(
        comes_true(lambda: all(resting(trial, each) == {"birch": 50} for each in orders), 20),
        "the bids do not come down to 50",
    )
    cancelled = sum(line["event"] == "done" for line in trial.venues["birch"].lines())
    expect(cancelled <= 3, f"{cancelled} of the 60 children were cancelled, and went to the back of the queue")
    return f"{60 - cancelled} of the 60 children kept their places"


def close_rests_what_it_can(trial: Trial) -> str:
    """A trader holds 10 on alder, which rests nothing under 20, and 8 on birch. In the control the trader holds 20 on alder."""
    held = 20 if trial.control else 10
    trial.venues["alder"].send("PUT", f"/listings/{trial.contract}", {"minSize": 20})
    trial.show("alder", asks=[("0.50", held)])
    trial.show("birch", asks=[("0.50", 8)])
    fills_whole(trial, terms(trial, size=held + 8))
    close = send(trial, terms(trial, "sell", held + 8, "0.52", "gtc", reduceOnly=True))
    time.sleep(5)
    order, rests = read(trial, close), resting(trial, close)
    expect_none(
        "" if rests.get("birch") == 8 else f"birch could rest 8, but the close rests {rests or 'nothing'}",
        ""
        if order.get("reason") != "venues-rejecting"
        else f"it says venues-rejecting, having had {len(order['children'])} children",
    )
    return f"it rests {rests}, and says {order.get('reason')}"


def amended_size_can_be_traded(trial: Trial) -> str:
    """An order for 100 is amended to 50.5, though its only venue trades whole contracts. In the control it is amended to 50."""
    order_id = send(trial, terms(trial, limit="0.45", tif="gtc", venues=["birch"]))
    staged(comes_true(lambda: resting(trial, order_id) == {"birch": 100}, 10), "the order does not rest")
    smaller = call(trial, "PATCH", f"/v1/orders/{order_id}", {"size": 50 if trial.control else 50.5})
    if smaller.status in REFUSED and not trial.control:
        return f"the fraction is refused with {smaller.status}"
    staged(comes_true(lambda: resting(trial, order_id) == {"birch": 50}, 10), f"the amendment got {smaller}")
    lower = call(trial, "PATCH", f"/v1/orders/{order_id}", {"limit": "0.40"})
    time.sleep(1)
    trial.venues["birch"].book(trial.contract, asks=[("0.40", 1000)])
    comes_true(lambda: read(trial, order_id)["status"] in FINAL, 10)
    order = read(trial, order_id)
    expect_none(
        "" if lower.status in (200, 202) else f"the size was accepted, and a lower limit then got {lower}",
        ""
        if order["status"] in FINAL
        else f"the order stays {order['status']} ({order.get('reason')}) with {order['filled']} of {order['size']}",
    )
    return f"the order ended {order['status']} with {order['filled']}"


FRACTIONS = market(alder={"sizeStep": "0.01"}, birch={})

CASES: dict[Script, Json] = {
    order_beside_a_close_comes_to_rest: market(alder={}, birch={}),
    paying_for_speed_fills_no_less: market(alder={"sizeStep": "0.01"}, birch=far(100)),
    smaller_sizes_keep_their_places: market(alder={}, birch={"messagesPerSec": 40, "reduces": True}),
    close_rests_what_it_can: market(alder={}, birch={}),
    amended_size_can_be_traded: FRACTIONS,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
