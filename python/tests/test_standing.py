"""Once `set` or `withdraw` has returned, the desk comes to hold just that, whatever became of earlier calls."""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from decimal import Decimal
from typing import Any, TypeVar

import pytest

from crossvenue import CrossvenueError, OutcomeUnknown, Refused, StandingOrder

T = TypeVar("T")


@dataclass
class SavedOrder:
    id: str
    size: Decimal
    limit: Decimal
    filled: Decimal = Decimal(0)
    status: str = "working"

    @property
    def final(self) -> bool:
        return self.status == "cancelled"

    @property
    def raw(self) -> dict[str, object]:
        return {"size": self.size, "limit": str(self.limit)}


class ShakyDesk:
    """Stands for a client. A change may be refused, or go unanswered and be saved later."""

    SIZE_MAX = 250

    def __init__(self, chance: random.Random, failing: float) -> None:
        self.chance = chance
        self.failing = failing
        self.orders: dict[str, SavedOrder] = {}
        self.barred: set[str] = set()
        self.held_up: list[Callable[[], object]] = []

    def new_id(self) -> str:
        return str(self.chance.random())

    def latest(self, order: SavedOrder) -> SavedOrder:
        return replace(self.orders[order.id])

    async def current(self, order: SavedOrder) -> SavedOrder:
        await self.dawdle()
        return self.latest(order)

    async def finished(self, order: SavedOrder) -> SavedOrder:
        await asyncio.sleep(0)
        assert self.orders[order.id].status != "working"
        self.orders[order.id].status = "cancelled"
        return self.latest(order)

    async def submit(self, _: str, __: str, size: int, limit: str, ___: str, client_order_id: str) -> SavedOrder:
        def save() -> SavedOrder:
            if client_order_id in self.barred:
                raise Refused(410, "never-entered", "")
            assert all(order.final for order in self.orders.values())
            self.orders[client_order_id] = SavedOrder(client_order_id, Decimal(size), Decimal(str(limit)))
            return replace(self.orders[client_order_id])

        return await self.attempt(save)

    async def amend(self, order_id: str, size: Decimal, limit: Decimal) -> SavedOrder:
        def save() -> SavedOrder:
            order = self.orders[order_id]
            if order.status != "working" or size > self.SIZE_MAX:
                raise Refused(409, "size-limit" if order.status == "working" else "order-ended", "")
            order.size, order.limit = size, limit
            return replace(order)

        return await self.attempt(save)

    async def cancel(self, order_id: str) -> SavedOrder | None:
        return await self.cancel_by_id("C0", order_id)

    async def cancel_by_id(self, _: str, name: str) -> SavedOrder | None:
        def save() -> SavedOrder | None:
            self.barred.add(name)
            order = self.orders.get(name)
            if order and not order.final:
                order.status = "cancelling"
            return order and replace(order)

        return await self.attempt(save)

    async def attempt(self, save: Callable[[], T]) -> T:
        await self.dawdle()
        if self.chance.random() < self.failing:
            raise Refused(429, "too-fast", "")
        if self.chance.random() < self.failing:
            self.held_up.append(save)
            raise OutcomeUnknown(504, "outcome-unknown", "")
        saved = save()
        await self.dawdle()
        return saved

    async def dawdle(self) -> None:
        for _ in range(self.chance.randrange(4)):
            await asyncio.sleep(0)

    def comes_to_hold(self) -> list[tuple[Decimal, Decimal]]:
        while self.held_up:
            with suppress(Refused):
                self.held_up.pop(0)()
        return [(order.size - order.filled, order.limit) for order in self.orders.values() if order.status == "working"]


@pytest.mark.parametrize("seed", range(50))
def test_the_last_call_that_returned_says_what_is_open(seed: int) -> None:
    chance = random.Random(seed)
    desk: Any = ShakyDesk(chance, 0.15)

    async def play() -> None:
        bid = StandingOrder(desk, "C0", "buy")
        returned = 0
        for _ in range(100):
            calls = []
            for limit in chance.choices(["0.30", "0.45", None], k=chance.randint(1, 3)):
                calls.append(asyncio.create_task(bid.set(100, limit) if limit else bid.withdraw()))
                await desk.dawdle()
                if chance.random() < 0.1:
                    calls[-1].cancel()
            ends = await asyncio.gather(*calls, return_exceptions=True)
            assert all(isinstance(end, CrossvenueError | asyncio.CancelledError | None) for end in ends)
            if ends[-1] is None:
                returned += 1
                assert desk.comes_to_hold() == ([(100, Decimal(limit))] if limit else [])
        assert returned > 20

    asyncio.run(play())


@pytest.mark.parametrize("kind", [str, float])
def test_it_moves_after_its_fills_add_up_to_the_limit_on_size(kind: Callable[[str], Any]) -> None:
    desk: Any = ShakyDesk(random.Random(1), 0)

    async def play() -> None:
        bid = StandingOrder(desk, "C0", "buy")
        for limit in ["0.45", "0.30"] * 4:
            await bid.set(100, kind(limit))
            assert desk.comes_to_hold() == [(100, Decimal(limit))]
            assert bid.order
            desk.orders[bid.order.id].filled += 60

    asyncio.run(play())


def test_a_withdrawal_waits_for_no_amendment() -> None:
    desk: Any = ShakyDesk(random.Random(1), 0)

    async def play() -> None:
        bid = StandingOrder(desk, "C0", "buy")
        await bid.set(100, "0.30")
        desk.amend = lambda *_, **__: asyncio.Future()
        stuck = asyncio.create_task(bid.set(100, "0.45"))
        await asyncio.sleep(0)
        await asyncio.wait_for(bid.withdraw(), 10)
        assert desk.comes_to_hold() == []
        stuck.cancel()

    asyncio.run(play())
