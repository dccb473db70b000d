"""An answer can be ahead of the stream or behind it, so of two copies of an order the higher version counts."""

import asyncio
import weakref
from collections import deque
from dataclasses import dataclass, replace
from datetime import UTC, datetime

from .models import Order

FINISHED_MAX = 10_000


@dataclass
class _Successor:
    """Every outdated copy of an order keeps this alive, and through it the newest copy."""

    order: Order


class NewestOrders:
    """Knows every open order, those that finished last, and any other of which the program still has a copy."""

    def __init__(self) -> None:
        self.doubts: asyncio.Queue[str] = asyncio.Queue()
        """The ids of orders that look open, but whose end the stream may have told long ago. A router must be asked."""
        self._newest: weakref.WeakValueDictionary[str, Order] = weakref.WeakValueDictionary()
        self._successors: weakref.WeakValueDictionary[str, _Successor] = weakref.WeakValueDictionary()
        self._open: dict[str, Order] = {}
        self._finished: deque[Order] = deque()
        self._forgotten_entered_by = datetime.min.replace(tzinfo=UTC)
        self._doubted: set[str] = set()
        self._why_unknown: dict[str, Exception] = {}
        self._ends: dict[str, asyncio.Future[Order]] = {}

    def merge(self, order: Order, *, from_router: bool = True) -> Order:
        """Returns the newest copy of this order. A copy that no router has just sent may be of any age."""
        known = self._newest.get(order.id)
        # After a restore, a copy that the program has kept can have a higher version than the true one.
        if known and (not from_router or (known.version >= order.version and order.id not in self._doubted)):
            return known
        self._doubted.discard(order.id)
        if known:
            successor = self._successors.setdefault(order.id, _Successor(order))
            successor.order = order
            weakref.finalize(known, lambda kept: None, successor)
        elif not order.final and (not from_router or order.created_at <= self._forgotten_entered_by):
            self.doubts.put_nowait(order.id)
        self._newest[order.id] = order
        if order.final:
            self._finish(order)
        else:
            self._open[order.id] = order
        return order

    async def finished(self, order: Order) -> Order:
        if not order.final and order.id in self._why_unknown:
            raise self._why_unknown[order.id]
        order = self.merge(order, from_router=False)
        return order if order.final else await asyncio.shield(self._ends.setdefault(order.id, asyncio.Future()))

    def doubt_open(self) -> None:
        """After a gap, any open order may be gone, or be in an older state. A router's next word on it stands."""
        for order_id in self._open.keys() - self._doubted:
            self._doubted.add(order_id)
            self.doubts.put_nowait(order_id)

    def end_as_unknown(self, order_id: str, error: Exception) -> None:
        """For an open order that the routers have lost or removed."""
        if end := self._ends.pop(order_id, None):
            end.set_exception(error)
        if order := self._open.get(order_id):
            self._why_unknown[order_id] = error
            self.merge(replace(order, status="unknown", version=order.version + 1))

    def drop(self, order_id: str, error: Exception) -> None:
        """Gives up an open order that the routers will not show."""
        if self._open.pop(order_id, None):
            del self._newest[order_id]
        if end := self._ends.pop(order_id, None):
            end.set_exception(error)

    def ask_about_open(self) -> None:
        """For want of a stream. It adds nothing while earlier questions wait."""
        if self.doubts.empty():
            for order_id in self._open:
                self.doubts.put_nowait(order_id)

    def _finish(self, order: Order) -> None:
        self._open.pop(order.id, None)
        self._finished.append(order)
        if end := self._ends.pop(order.id, None):
            end.set_result(order)
        if len(self._finished) > FINISHED_MAX:
            oldest = self._finished.popleft()
            self._why_unknown.pop(oldest.id, None)
            self._forgotten_entered_by = max(self._forgotten_entered_by, oldest.created_at)


class ToldVersions:
    """What one stream has told its reader, so that it tells no state twice."""

    CATCH_UP_MAX = 1_000_000

    def __init__(self) -> None:
        self.catching_up = True
        """A catch-up that is cut short begins again, so more is remembered until one has ended."""
        self._versions: dict[str, int] = {}
        self._ended: deque[str] = deque()
        self._doubted: set[str] = set()

    def doubt_all(self) -> None:
        """After a gap, an order's next state may have a lower version than the one that was told."""
        self._doubted = set(self._versions)

    def is_news(self, order: Order) -> bool:
        told = self._versions.get(order.id, -1)
        return told != order.version if order.id in self._doubted else told < order.version

    def note(self, told: Order, received: Order) -> None:
        """`told` may be ahead of the stream, whose older copies keep coming until one that it `received` is final."""
        if self.is_news(told):
            self._versions[told.id] = told.version
            self._doubted.discard(told.id)
        if received.final:
            self._ended.append(told.id)
        while len(self._ended) > (self.CATCH_UP_MAX if self.catching_up else FINISHED_MAX):
            self._versions.pop(self._ended.popleft(), None)
