"""One side of a quote."""

import asyncio
from decimal import Decimal
from typing import Unpack

from .client import Client, Options, UnsentId
from .errors import Refused
from .models import Order, Price, Side, Size


class StandingOrder:
    """Keeps at most one `gtc` order open. It amends that order, and sends another only once the last is final."""

    def __init__(self, client: Client, contract: str, side: Side, **options: Unpack[Options]) -> None:
        self._client = client
        self._contract = contract
        self._side = side
        self._options = options
        self._order: Order | None = None
        self._unanswered_id: str | None = None
        self._turn = asyncio.Lock()

    @property
    def order(self) -> Order | None:
        """The newest state of the last order that was sent."""
        return self._order and self._client.latest(self._order)

    async def set(self, size: Size, limit: Price) -> None:
        """Leaves `size` open at `limit`, however much has filled. It sends nothing if that is so already."""
        async with self._turn:
            await self._cancel_unanswered()
            order = self.order
            if order and not order.final:
                if order.status != "cancelling" and await self._amend(order, order.filled + size, Decimal(limit)):
                    return
                if not self._client.latest(order).final:
                    return  # It could still fill beside its successor, which a later call sends.
            self._order = None
            self._unanswered_id = UnsentId(self._client.new_id())
            try:
                self._order = await self._client.submit(
                    self._contract, self._side, size, limit, "gtc", client_order_id=self._unanswered_id, **self._options
                )
            except Refused:
                self._unanswered_id = None
                raise
            self._unanswered_id = None

    async def withdraw(self) -> None:
        async with self._turn:
            await self._cancel_unanswered()
            order = self.order
            if order and not order.final and order.status != "cancelling":
                self._order = await self._client.cancel(order.id)

    async def _amend(self, order: Order, total: Decimal, limit: Decimal) -> bool:
        """Returns whether the order is still open."""
        terms = order.raw.get("amending", order.raw)
        try:
            if (terms["size"], Decimal(terms["limit"])) != (total, limit):
                self._order = await self._client.amend(order.id, size=total, limit=limit)
        except Refused as refusal:
            if refusal.code != "order-ended":
                raise
            self._order = await self._client.order(order.id)
            return False
        return True

    async def _cancel_unanswered(self) -> None:
        if self._unanswered_id:
            self._order = await self._client.cancel_by_id(self._contract, self._unanswered_id)
            self._unanswered_id = None
