"""What the routers answer. Prices, money and sizes are exact decimals, and `raw` has every field that was sent."""

import re
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, Self

Json = dict[str, Any]
Side = Literal["buy", "sell"]
Outcome = Literal["yes", "no"]
TimeInForce = Literal["ioc", "gtc", "gtd"]
Size = int | Decimal
Price = str | Decimal


def _decimal_if_any(text: str | None) -> Decimal | None:
    return None if text is None else Decimal(text)


@dataclass(frozen=True)
class Trade:
    """A fill or a correction. `kind` is "fill", "bust", "late-fill" or "price"."""

    kind: str
    exec_id: str
    venue: str
    price: Decimal
    size: Decimal
    fee: Decimal

    @classmethod
    def read(cls, raw: Json) -> Self:
        return cls(
            raw.get("kind", "fill"),
            raw["execId"],
            raw["venue"],
            Decimal(raw["price"]),
            Decimal(raw["size"]),
            Decimal(raw["fee"]),
        )


@dataclass(frozen=True)
class Order:
    """One state of an order. Count positions by `traded`, which is net of busts, and not by `filled`."""

    id: str
    client_order_id: str
    contract: str
    side: Side
    outcome: Outcome
    size: Decimal
    limit: Decimal
    status: str
    reason: str | None
    filled: Decimal
    traded: Decimal
    fees: Decimal
    average_net_price: Decimal | None
    fills: tuple[Trade, ...]
    corrections: tuple[Trade, ...]
    created_at: datetime
    version: int
    raw: Json = field(repr=False, compare=False)

    @property
    def final(self) -> bool:
        """The client itself gives the status `unknown`, to an open order that the routers have lost or removed."""
        return self.status in ("filled", "cancelled", "expired", "unknown")

    @property
    def spent(self) -> Decimal | None:
        """For an order in dollars, what it has bought cost this, with fees."""
        return Decimal(self.raw["spent"]) if "spent" in self.raw else None

    @property
    def released(self) -> Decimal:
        """How much of its size may trade so far. That is all of it, unless it is sliced or a stop that waits."""
        return Decimal(self.raw.get("released", self.size))

    @property
    def triggered_at(self) -> datetime | None:
        """When its stop triggered."""
        return datetime.fromisoformat(self.raw["triggeredAt"]) if "triggeredAt" in self.raw else None

    @classmethod
    def read(cls, raw: Json) -> Self:
        return cls(
            id=raw["orderId"],
            client_order_id=raw["clientOrderId"],
            contract=raw["contract"],
            side=raw["side"],
            outcome=raw["outcome"],
            size=Decimal(raw["size"]),
            limit=Decimal(raw["limit"]),
            status=raw["status"],
            reason=raw.get("reason"),
            filled=Decimal(raw["filled"]),
            traded=Decimal(raw["traded"]["size"]),
            fees=Decimal(raw["traded"]["fees"]),
            average_net_price=_decimal_if_any(raw["traded"]["averageNetPrice"]),
            fills=tuple(map(Trade.read, raw["fills"])),
            corrections=tuple(map(Trade.read, raw["corrections"])),
            created_at=datetime.fromisoformat(raw["createdAt"]),
            version=raw["version"],
            raw=raw,
        )


@dataclass(frozen=True)
class Level:
    """Size at one price on one venue. `own` is the desk's part of it."""

    venue: str
    price: Decimal
    net_price: Decimal
    size: Decimal
    own: Decimal
    limit_to_take: Decimal | None

    @property
    def can_be_taken(self) -> bool:
        """False for the desk's own size, and for a price that cannot be traded, such as a halted venue's."""
        return self.size > self.own and self.limit_to_take is not None

    @classmethod
    def read(cls, raw: Json) -> Self:
        return cls(
            raw["venue"],
            Decimal(raw["price"]),
            Decimal(raw["netPrice"]),
            Decimal(raw["size"]),
            Decimal(raw["own"]),
            _decimal_if_any(raw["limitToTake"]),
        )


@dataclass(frozen=True)
class Book:
    """The venues' levels, best net price first. A `stale` book has none, and says that the last one is out of date."""

    contract: str
    bids: tuple[Level, ...] = ()
    asks: tuple[Level, ...] = ()
    time: datetime | None = None
    stale: bool = False
    raw: Json = field(default_factory=dict, repr=False, compare=False)

    @property
    def outside_bid(self) -> Level | None:
        """The best bid that can be taken. A quote that is pegged to it does not chase itself."""
        return next((level for level in self.bids if level.can_be_taken), None)

    @property
    def outside_ask(self) -> Level | None:
        return next((level for level in self.asks if level.can_be_taken), None)

    @classmethod
    def read(cls, raw: Json) -> Self:
        time = datetime.fromisoformat(raw["t"]) if "t" in raw else None
        return cls(
            raw["contract"], tuple(map(Level.read, raw["bids"])), tuple(map(Level.read, raw["asks"])), time, raw=raw
        )


@dataclass(frozen=True)
class Position:
    """`size` is in YES, and negative when short. `account` is None unless it is a broker's customer's."""

    account: str | None
    contract: str
    size: Decimal
    cash: Decimal
    average_cost: Decimal | None
    realized: Decimal | None
    unrealized: Decimal | None
    raw: Json = field(repr=False, compare=False)

    @classmethod
    def read(cls, raw: Json) -> Self:
        figures = (_decimal_if_any(raw[name]) for name in ("averageCost", "realized", "unrealized"))
        average_cost, realized, unrealized = figures
        size, cash = Decimal(raw["size"]), Decimal(raw["cash"])
        return cls(raw.get("account"), raw["contract"], size, cash, average_cost, realized, unrealized, raw)


@dataclass(frozen=True)
class Settlement:
    """What a result paid on one venue. `cash` is `size` times `payout`, and a later row may take it back."""

    id: str
    trader: str
    account: str | None
    contract: str
    venue: str
    size: Decimal
    payout: Decimal
    cash: Decimal

    @classmethod
    def read(cls, row: dict[str, str]) -> Self:
        account = re.sub("(^|;)'", r"\1", row["account"])  # The export guards text that a spreadsheet would run.
        size, payout, cash = (Decimal(row[name]) for name in ("size", "payout", "cash"))
        return cls(row["id"], row["trader"], account or None, row["contract"], row["venue"], size, payout, cash)
