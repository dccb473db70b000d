"""What a scripted case works with: fresh contracts, books, orders, and the venues' view of its children."""

import itertools
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal

from client import FINAL, Client, Ticket
from cluster import Cluster, Levels, Router
from procs import Failed, wait_for
from web import Json

LATE_SEC = 5
RECORD_SEC = 0.2  # a venue's record is at most 100 ms behind
NO_FAULTS = dict.fromkeys(
    "lateAck lostAck lateOrder lostOrder lateAnswer lostAnswer lateReport lostReport "
    "repeatedReport reject vagueReject partialFill".split(),
    0,
)
SCENARIO = {  # the six default venues, with their default fees
    "cluster": {"routers": 3, "shards": 1},
    "traders": 20,
    "contracts": 100,
    "events": [],
    "market": {"updatesPerSec": 0, "movesPerSec": 0, "rivalTakesPerSec": 0},
    "faults": {"lateMs": [LATE_SEC * 1000, LATE_SEC * 1000 + 100], **NO_FAULTS},
}
NUMBERS = itertools.count()
CONTRACTS = (f"C{n}" for n in itertools.count())


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        raise Failed(otherwise)


@dataclass
class Child:
    venue: str
    order: Json
    fills: list[Json] = field(default_factory=list)
    done: Json | None = None

    @property
    def filled(self) -> int:
        return sum(fill["size"] for fill in self.fills)

    @property
    def left(self) -> int:
        return 0 if self.done else self.order["size"] - self.filled


class Case:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.venues = cluster, cluster.venues
        self.client = Client(cluster, timeout=30, fresh=True)
        self.traders = list(cluster.keys)
        self.tickets: list[Ticket] = []
        self.contracts: list[str] = []
        self.undo: list[Callable[[], None]] = []
        self.new_contract()

    def new_contract(self) -> None:
        self.contract = next(CONTRACTS)
        self.contracts.append(self.contract)

    def any_router(self) -> Router:
        awake = [router for router in self.cluster.routers if router.process.state() not in ("T", "gone")]
        expect(awake, "no router is running")
        return awake[next(NUMBERS) % len(awake)]

    def show(self, venue: str, bids: Levels = (), asks: Levels = ()) -> None:
        """Sets a book, and waits until the leader shows its prices."""
        self.venues[venue].book(self.contract, bids, asks)
        wanted = {(side, Decimal(price)) for side, levels in (("bids", bids), ("asks", asks)) for price, _ in levels}
        leader = self.cluster.leader()

        def shown() -> bool:
            book = self.book(leader)
            return wanted <= {
                (side, Decimal(level["price"]))
                for side in ("bids", "asks")
                for level in book.get(side, [])
                if level["venue"] == venue
            }

        wait_for(f"{venue}'s levels in GET /v1/books/{self.contract}", shown, 15)

    def book(self, router: Router) -> Json:
        return self.client.call(router, self.traders[0], "GET", f"/v1/books/{self.contract}").body

    def terms(self, side: str = "buy", size: int = 100, limit: str = "0.55", tif: str = "ioc") -> Json:
        return {
            "clientOrderId": f"o{next(NUMBERS)}",
            "contract": self.contract,
            "side": side,
            "size": size,
            "limit": limit,
            "timeInForce": tif,
        }

    def ticket(self, terms: Json | None = None, trader: int = 0) -> Ticket:
        ticket = self.client.ticket(self.traders[trader], terms or self.terms())
        self.tickets.append(ticket)
        return ticket

    def place(self, ticket: Ticket | None = None) -> Ticket:
        """Submits until acknowledged. The default order buys 100 at 0.55, ioc."""
        placed = ticket or self.ticket()

        def acknowledged() -> bool:
            answer = self.client.submit(placed, self.any_router())
            expect(answer.status in (200, 201) or answer.unavailable, f"a good order got {answer}")
            return not answer.unavailable

        wait_for("an order to be acknowledged", acknowledged, every=0.1)
        return placed

    def cancel(self, ticket: Ticket) -> None:
        wait_for(
            "a cancel to be saved", lambda: not self.client.cancel(ticket, self.any_router()).unavailable, every=0.1
        )

    def until(self, ticket: Ticket, what: str, holds: Callable[[Json], bool], seconds: float = 30) -> Json:
        """Reads the order, on any router, until it is as wanted."""

        def probe() -> Json | None:
            answer = self.client.read(ticket, self.any_router())
            if answer.status != 200:
                return None
            order = answer.body
            expect(
                holds(order) or order["status"] not in FINAL,
                f"{ticket.order_id} ended {order['status']} with {order['filled']}, and should {what}",
            )
            return order if holds(order) else None

        return wait_for(f"{ticket.order_id} to {what}", probe, seconds, 0.05)

    def ends(self, ticket: Ticket, status: str = "filled", filled: int = 100) -> Json:
        return self.until(
            ticket, f"end {status} with {filled}", lambda o: (o["status"], o["filled"]) == (status, filled)
        )

    def children(self, ticket: Ticket | None = None, venue: str | None = None) -> list[Child]:
        """By the venues' records, oldest first: those of one order, or else all on the current contract."""
        found: list[Child] = []
        for name in [venue] if venue else self.venues:
            by_id: dict[str, Child] = {}
            for line in self.venues[name].lines():
                if line["event"] == "order":
                    if line["id"].startswith(f"{ticket.order_id}-") if ticket else line["contract"] == self.contract:
                        found.append(Child(name, line))
                        by_id[line["id"]] = found[-1]
                elif line["event"] == "fill" and line["id"] in by_id:
                    by_id[line["id"]].fills.append(line)
                elif line["event"] == "done" and line["id"] in by_id:
                    by_id[line["id"]].done = line
        return sorted(found, key=lambda child: child.order["t"])

    def filled_at(self, ticket: Ticket | None = None) -> dict[str, int]:
        time.sleep(RECORD_SEC)
        totals: Counter[str] = Counter()
        for child in self.children(ticket):
            totals[child.venue] += child.filled
        return dict(+totals)
