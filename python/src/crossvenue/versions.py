"""An answer can be ahead of the stream or behind it, so of two copies of an order the higher version counts."""

import asyncio
from collections import OrderedDict

from .models import Order

FINISHED_MAX = 10_000


class NewestOrders:
    """Keeps every open order that it is shown, and those that finished last."""

    def __init__(self) -> None:
        self._open: dict[str, Order] = {}
        self._finished: OrderedDict[str, Order] = OrderedDict()
        self._ends: dict[str, asyncio.Future[Order]] = {}

    def is_news(self, order: Order) -> bool:
        known = self._open.get(order.id) or self._finished.get(order.id)
        return known is None or known.version < order.version

    def merge(self, order: Order) -> Order:
        """Returns the newest copy of this order."""
        if not self.is_news(order):
            return self._open.get(order.id) or self._finished[order.id]
        if order.final:
            self._open.pop(order.id, None)
            self._finished[order.id] = order
            if end := self._ends.pop(order.id, None):
                end.set_result(order)
            if len(self._finished) > FINISHED_MAX:
                self._finished.popitem(last=False)
        else:
            self._open[order.id] = order
        return order

    async def finished(self, order: Order) -> Order:
        order = self.merge(order)
        return order if order.final else await asyncio.shield(self._ends.setdefault(order.id, asyncio.Future()))

    def fail_waiters(self, error: Exception) -> None:
        while self._ends:
            self._ends.popitem()[1].set_exception(error)
