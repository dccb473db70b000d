"""One side of a quote."""

import asyncio
from decimal import Decimal
from typing import Unpack

from . import arguments
from .client import Client, Options, UnsentId
from .errors import Refused
from .models import Order, Price, Side, Size

CANCEL_WAIT_SECONDS = 2


class StandingOrder:
    """Keeps at most one `gtc` order open, and amends it.

    After a change that fails or goes unanswered, it cancels that order, and sends another only once that is final.
    """

    def __init__(self, client: Client, contract: str, side: Side, **options: Unpack[Options]) -> None:
        self._client = client
        self._contract = contract
        self._side = side
        self._options = options
        self._order: Order | None = None
        self._unanswered_id: str | None = None
        self._trusted = False
        self._withdrawals = 0
        self._turn = asyncio.Lock()

    @property
    def order(self) -> Order | None:
        """The newest state of the last order that was sent."""
        return self._order and self._client.latest(self._order)

    async def set(self, size: Size, limit: Price) -> None:
        """Leaves `size` open at `limit`, however much has filled, or raises. It sends nothing if that is so already.

        A later `withdraw` overrules it.
        """
        withdrawals = self._withdrawals
        try:
            size, price = arguments.number("size", size), arguments.number("limit", limit)
        except ValueError:
            await self.withdraw()  # Its caller no longer wants the old terms either.
            raise
        async with self._turn:
            trusted, self._trusted = self._trusted, False
            if not (trusted and await self._amend(size, price)):
                await self._end()
                if withdrawals == self._withdrawals:
                    await self._submit(size, price)
            self._trusted = withdrawals == self._withdrawals

    async def withdraw(self) -> None:
        """Cancels the order. It waits for no other call."""
        self._withdrawals += 1
        self._trusted = False
        await self._cancel()

    async def _submit(self, size: Size, limit: Decimal) -> None:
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

    async def _amend(self, size: Size, limit: Decimal) -> bool:
        """Returns whether an open order now has these terms."""
        try:
            order = self._order and await self._client.current(self._order)
            if not order or order.final or order.status == "cancelling":
                return False
            terms = order.raw.get("amending", order.raw)
            if (terms["size"], Decimal(terms["limit"])) != (order.filled + size, limit):
                self._order = await self._client.amend(order.id, size=order.filled + size, limit=limit)
        except Refused:
            return False
        return True

    async def _end(self) -> None:
        """Until it is final, the order could fill beside its successor."""
        await self._cancel()
        if order := self.order:
            try:
                async with asyncio.timeout(CANCEL_WAIT_SECONDS):
                    await self._client.finished(order)
            except TimeoutError:
                raise Refused(0, "unavailable", f"order {order.id} is still being cancelled; try again") from None

    async def _cancel(self) -> None:
        if name := self._unanswered_id:
            found = await self._client.cancel_by_id(self._contract, name)
            if name == self._unanswered_id:
                self._order, self._unanswered_id = found, None
        elif (order := self.order) and not order.final and order.status != "cancelling":
            await self._client.cancel(order.id)
