"""The calls that a trading program makes."""

import asyncio
import itertools
import logging
import math
import os
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace
from datetime import datetime, timedelta
from types import EllipsisType
from typing import Self, TypedDict, Unpack
from urllib.parse import quote

from . import arguments
from .errors import CrossvenueError, OutcomeUnknown, Refused, StreamGap
from .lease import keep_renewing
from .models import Book, Json, Order, Outcome, Position, Price, Settlement, Side, Size, TimeInForce
from .repeats import Repeater
from .routers import Request, Routers
from .streams import OrderStream, first_cursor, latest_books
from .versions import NewestOrders


class Options(TypedDict, total=False):
    """An order's optional terms. Each is the API's field of the same name."""

    outcome: Outcome
    account: str
    amount: Price
    lease: str
    post_only: bool
    reduce_only: bool
    pay_for_speed: Price
    venues: list[str]
    work_for_ms: int
    display_size: Size
    slice_ms: int
    stop_price: Price
    expire_at: datetime


class UnsentId(str):
    """An id that this package has just made for one submit. Any other may have been sent before."""


def _camel_case(name: str) -> str:
    first, *others = name.split("_")
    return first + "".join(map(str.capitalize, others))


def _path(collection: str, name: str) -> str:
    if not name.strip("."):
        raise ValueError(f"{name!r} cannot be a name in {collection}")  # The path would be that of another call.
    return f"/v1/{collection}/{quote(name, safe='')}"


class Client:
    """Use it in `async with`. A call is repeated for `patience` seconds, and raises `Refused` or `OutcomeUnknown`."""

    def __init__(self, urls: Sequence[str], key: str, *, ca: str | None = None, patience: float = 20) -> None:
        self._settings = arguments.urls(urls), arguments.key(key), ca
        self._patience = patience if patience == math.inf else arguments.seconds("patience", patience)
        self._newest = NewestOrders()
        self._prefix = secrets.token_hex(8)
        self._order_numbers = itertools.count(1)
        self._amend_numbers = itertools.count(1)

    @classmethod
    def from_environment(cls) -> Self:
        """Reads CROSSVENUE_URL, CROSSVENUE_KEY and CROSSVENUE_CA, as the command line does."""
        return cls(os.environ["CROSSVENUE_URL"].split(","), os.environ["CROSSVENUE_KEY"], ca=os.getenv("CROSSVENUE_CA"))

    async def __aenter__(self) -> Self:
        self._routers = Routers(*self._settings)
        self._repeater = Repeater(self._routers)
        try:
            await self._routers.find(self._patience)
            self._trader = (await self.get("/v1/me")).get("name")
            # An order that ended before the stream had a place could go unheard.
            self._stream = self.order_stream(await first_cursor(self._routers, self._patience))
        except BaseException:
            await self._routers.close()
            raise
        jobs = self._routers.watch(), self._follow(), self._ask_while_behind(), self._settle_doubts()
        self._tasks = list(map(asyncio.create_task, jobs))
        return self

    async def __aexit__(self, *exception: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        await self._routers.close()

    def now(self) -> datetime:
        """The routers' time. Count `expire_at` from it."""
        return self._routers.clock.now()

    def new_id(self) -> str:
        return f"{self._prefix}-{next(self._order_numbers)}"

    async def submit(
        self,
        contract: str,
        side: Side,
        size: Size | None,
        limit: Price,
        time_in_force: TimeInForce = "ioc",
        *,
        client_order_id: str | None = None,
        enter_within: float = 5,
        **options: Unpack[Options],
    ) -> Order:
        """Returns once the order is saved. It enters at most once, and not after `enter_within` seconds.

        For an order in dollars, give None as the size, and `amount`.
        """
        enter_within = arguments.seconds("enter_within", enter_within)
        if options.get("pay_for_speed") is not None:
            options["pay_for_speed"] = arguments.price("pay_for_speed", options["pay_for_speed"])
        if options.get("amount") is not None:
            options["amount"] = arguments.price("amount", options["amount"])
        if options.get("stop_price") is not None:
            options["stop_price"] = arguments.price("stop_price", options["stop_price"])
        if options.get("display_size") is not None:
            options["display_size"] = arguments.number("display_size", options["display_size"])
        name = UnsentId(self.new_id()) if client_order_id is None else client_order_id
        decided, sequence = self._routers.clock.decide(), self._routers.clock.number_of_order()
        body = {
            "clientOrderId": name,
            "contract": contract,
            "side": side,
            "size": None if size is None and "amount" in options else arguments.number("size", size),
            "limit": arguments.price("limit", limit),
            "timeInForce": time_in_force,
            "enterBy": decided + timedelta(seconds=enter_within),
            **{_camel_case(option): value for option, value in options.items()},
        }
        may_repeat = not isinstance(name, UnsentId)
        request = Request("POST", "/v1/orders", body=body, decided=decided, may_repeat=may_repeat, sequence=sequence)
        try:
            return self._read(await self._enter(request, body, enter_within + self._patience))
        except OutcomeUnknown as error:
            error.client_order_id = str(name)
            raise

    async def amend(self, order_id: str, *, size: Size | None = None, limit: Price | None = None) -> Order:
        """`size` is the new total, which includes what has filled."""
        body = {
            "amendId": f"{self._prefix}-a{next(self._amend_numbers)}",
            "size": None if size is None else arguments.number("size", size),
            "limit": None if limit is None else arguments.price("limit", limit),
        }
        return self._read(await self.change("PATCH", _path("orders", order_id), body))

    async def cancel(self, order_id: str) -> Order:
        """The order can still fill until it is final."""
        return self._read(await self.change("DELETE", _path("orders", order_id)))

    async def cancel_by_id(self, contract: str, client_order_id: str) -> Order | None:
        """None means that no order has this id, and that none can enter under it for ten minutes."""
        answer = await self.change("DELETE", "/v1/orders", contract=contract, clientOrderId=client_order_id)
        return self._read(answer) if "orderId" in answer else None

    async def cancel_all(
        self, *, contract: str | None = None, side: Side | None = None, account: str | EllipsisType = ...
    ) -> None:
        """To cancel for every account, leave `account` out. None is refused, since it may be a failed look-up."""
        given = {name: value for name, value in {"contract": contract, "side": side}.items() if value is not None}
        if not isinstance(account, EllipsisType):
            given["account"] = account
        await self.change("DELETE", "/v1/orders", None, **given)

    async def order(self, order_id: str) -> Order:
        return self._read(await self.get(_path("orders", order_id)))

    def latest(self, order: Order) -> Order:
        """The newest state of this order that the client has heard of. It waits for no router."""
        return self._newest.merge(order, from_router=False)

    async def current(self, order: Order) -> Order:
        """As `latest`, but it asks a router while the client's own stream is broken, behind or not this order's."""
        order = self.latest(order)
        return order if order.final or (self._stream.live and self._is_own(order)) else await self.order(order.id)

    async def finished(self, order: Order) -> Order:
        """Waits until the order is final. It raises `OutcomeUnknown` if the client may no longer read it."""
        try:
            while not self._is_own(order):
                order = await self.current(order)
                if order.final:
                    break
                await asyncio.sleep(1)
            return await self._newest.finished(order)
        except Refused as error:
            if error.status == 404:
                raise
            raise OutcomeUnknown(error.status, error.code, error.detail) from error

    async def orders(self, **filters: str) -> AsyncIterator[Order]:
        """Every page of `GET /v1/orders`, with the API's own filters, such as `open="true"`."""
        cursor = ""
        while cursor is not None:
            page = await self.get("/v1/orders", cursor=cursor, **filters)
            for raw in page["orders"]:
                yield self._read(raw)
            cursor = page["nextCursor"]

    async def positions(self, **filters: str) -> AsyncIterator[Position]:
        """Every page of `GET /v1/positions`, perhaps of one `account` or `contract`."""
        cursor = ""
        while cursor is not None:
            page = await self.get("/v1/positions", cursor=cursor, **filters)
            for raw in page["positions"]:
                yield Position.read(raw)
            cursor = page["nextCursor"]

    async def settlements(self, after: str = "", **filters: str) -> tuple[list[Settlement], str]:
        """The payouts since a cursor, perhaps of one `account`, and the next cursor. Save the two together."""
        export = await self.get("/v1/settlements", after=after, heartbeat="true", **filters)
        return list(map(Settlement.read, export["rows"])), export["cursor"]

    def order_stream(self, cursor: str = "", *, desk: bool = False) -> OrderStream:
        """With no cursor, it begins with the open orders. With `desk`, it is the drop copy of every trader's."""
        return OrderStream(self._routers, self._newest, "/v1/admin/stream" if desk else "/v1/stream", cursor)

    async def book(self, contract: str, outcome: Outcome = "yes") -> Book:
        return Book.read(await self.get(_path("books", contract), outcome=outcome))

    def books(self, contracts: list[str], *, depth: int = 10, outcome: Outcome = "yes") -> AsyncGenerator[Book, None]:
        """The latest book of each contract as it changes, and an empty, `stale` one if none has come for 3 s."""
        contracts = arguments.names("contracts", contracts)
        return latest_books(self._routers, contracts, {"depth": str(depth), "outcome": outcome}, self._may_exist)

    @asynccontextmanager
    async def lease(self, name: str, ttl: float = 5) -> AsyncIterator[str]:
        """Orders that name it are cancelled `ttl` seconds after this block ends, or the program dies or hangs."""
        ttl = arguments.seconds("ttl", ttl)
        renewal = Request("PUT", _path("leases", name), body={"ttlMs": round(ttl * 1000)}, urgent=True)
        await self._repeater.send(renewal, self._patience, partly=True)
        task = asyncio.create_task(keep_renewing(self._routers, renewal, ttl))
        try:
            yield name
        finally:
            task.cancel()

    async def get(self, path: str, /, **query: str) -> Json:
        """Any read of the API that answers in JSON."""
        return await self._repeater.send(Request("GET", path, arguments.query(query)), self._patience)

    async def change(self, method: str, path: str, body: Json | None = None, /, **query: str) -> Json:
        """Any change that is safe to repeat. Every attempt says when it was decided, so none undoes a later change."""
        clock, urgent = self._routers.clock, method == "DELETE"
        sequence: str | None
        if urgent and path == "/v1/orders" and "clientOrderId" not in query:
            decided, sequence = clock.decide_cancel_all()
        else:
            decided, sequence = clock.decide(), clock.number_of_order() if method == "POST" else None
        request = Request(method, path, arguments.query(query), body, decided, urgent=urgent, sequence=sequence)
        return await self._repeater.send(request, self._patience)

    async def _enter(self, submit: Request, terms: Json, patience: float) -> Json:
        try:
            return await self._repeater.send(submit, patience, perishable=True)
        except Refused as refusal:
            if refusal.code != "id-in-use":
                raise
            # Each call has its own `enterBy`. Given the first one's, the router says whether all else is the same.
            page = await self.get("/v1/orders", contract=terms["contract"], clientOrderId=terms["clientOrderId"])
            if not page["orders"]:
                raise
        repeat = replace(submit, body=terms | {"enterBy": page["orders"][0].get("enterBy")})
        return await self._repeater.send(repeat, patience, perishable=True)

    async def _may_exist(self, contract: str) -> bool:
        try:
            await self.get(_path("books", contract))
        except Refused as refusal:
            return refusal.status != 404
        return True

    def _is_own(self, order: Order) -> bool:
        """An operator or an auditor can read other traders' orders, of which the client's own stream tells nothing."""
        return bool(order.raw.get("trader", self._trader) == self._trader)

    def _read(self, raw: Json) -> Order:
        return self._newest.merge(Order.read(raw))

    async def _settle_doubts(self) -> None:
        while True:
            order_id = await self._newest.doubts.get()
            try:
                await self.order(order_id)
            except CrossvenueError as error:
                if error.code in ("lost", "not-kept", "not-found"):
                    self._newest.end_as_unknown(order_id, error)
                elif isinstance(error, OutcomeUnknown) or (400 <= error.status < 500 and error.status != 429):
                    self._newest.drop(order_id, error)
                else:
                    self._newest.doubts.put_nowait(order_id)

    async def _follow(self) -> None:
        while True:
            try:
                async for _ in self._stream:
                    pass
            except StreamGap as gap:
                logging.getLogger("crossvenue").warning("%s; checking your open orders", gap)
            except Refused as error:
                logging.getLogger("crossvenue").warning("%s; asking about your open orders", error)
                await asyncio.sleep(1)

    async def _ask_while_behind(self) -> None:
        """It spares a stream that only moves to another router, and asks once more when one has caught up."""
        seconds_behind = 0
        while True:
            await asyncio.sleep(1)
            if seconds_behind >= 2:
                self._newest.ask_about_open()
            seconds_behind = 0 if self._stream.live else seconds_behind + 1
