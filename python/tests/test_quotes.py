"""Quotes through a whole client, beside scripted routers that refuse, lose answers, die or have no room for streams."""

import asyncio
import random
from contextlib import suppress
from decimal import Decimal

import pytest
from aiohttp import web
from test_failing_routers import Cluster, play, until

from crossvenue import Client, CrossvenueError, OutcomeUnknown, StandingOrder
from crossvenue.models import Json


class Desk(Cluster):
    """Its routers share their orders. A dead one drops every connection."""

    def __init__(self, seed: int = 0, failing: float = 0) -> None:
        super().__init__(3)
        self.chance = random.Random(seed)
        self.failing = failing
        self.dead: int | None = None
        self.revoked = False
        self.barred: set[str] = set()
        self.sockets: dict[web.WebSocketResponse, int] = {}

    def open(self) -> list[tuple[int, Decimal]]:
        working = [order for order in self.orders.values() if order["status"] == "working"]
        return [(order["size"] - order["filled"], Decimal(order["limit"])) for order in working]

    async def kill(self, router: int) -> None:
        self.dead = router
        for socket in [socket for socket, at in self.sockets.items() if at == router]:
            await socket.close()

    async def save(self, order: Json, **changes: object) -> web.Response:
        order.update(changes, version=order["version"] + 1)
        for socket in list(self.sockets):
            with suppress(ConnectionError):
                await socket.send_json(order | {"cursor": "1"})
        return web.json_response(order)

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        _, router, _, kind, *name = request.path.split("/")
        if int(router) == self.dead and request.transport:
            request.transport.abort()
            return web.Response()
        if self.revoked:
            return web.json_response({"code": "bad-key"}, status=401)
        if kind != "orders":
            return await super().answer(request)
        if self.chance.random() < self.failing:
            return web.json_response({"code": "too-fast"}, status=429)
        done = await self.carry_out(request, name[0] if name else request.query.get("clientOrderId", ""))
        lost = self.chance.random() < self.failing
        return web.json_response({"code": "outcome-unknown"}, status=504) if lost else done

    async def carry_out(self, request: web.BaseRequest, name: str) -> web.Response:
        if request.method == "POST":
            return await self.enter(await request.json())
        if not (order := self.orders.get(name)):
            self.barred.add(name)
            return web.json_response({})
        if request.method == "GET":
            return web.json_response(order)
        if request.method == "DELETE":
            return await self.save(order, status="cancelled")
        terms = await request.json()
        if order["status"] != "working" or self.chance.random() < self.failing:
            return web.json_response({"code": "overtaken"}, status=409)
        return await self.save(order, size=terms["size"], limit=terms["limit"])

    async def enter(self, terms: Json) -> web.Response:
        name = terms["clientOrderId"]
        if name in self.barred:
            return web.json_response({"code": "id-cancelled"}, status=409)
        traded = {"size": 0, "fees": "0", "averageNetPrice": None}
        state = {"orderId": name, "outcome": "yes", "status": "working", "filled": 0, "traded": traded, "version": 0}
        past = {"fills": [], "corrections": [], "createdAt": terms["enterBy"]}
        return await self.save(self.orders.setdefault(name, terms | state | past))

    async def stream(self, router: int, request: web.BaseRequest) -> web.StreamResponse:
        if router in self.upgrade_refusals:
            return await super().stream(router, request)
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        self.sockets[socket] = router
        for message in [{}, *self.orders.values(), {"live": True}]:
            await socket.send_json(message | {"cursor": "1"})
        await socket.receive()
        del self.sockets[socket]
        return socket

    async def leave_no_room_for_streams(self) -> None:
        await until(lambda: self.heard.count((0, "stream")) == 2)
        self.upgrade_refusals = {1: 429, 2: 429}
        await self.kill(0)
        await until(lambda: (2, "stream") in self.heard)


@pytest.mark.parametrize("seed", range(4))
def test_the_last_call_that_returned_says_what_is_open_though_routers_die(seed: int) -> None:
    desk = Desk(seed, 0.15)
    chance = random.Random(-seed - 100)

    async def bot(client: Client) -> None:
        bid = StandingOrder(client, "A", "buy")
        returned = 0
        while returned < 25:
            limit = chance.choice(["0.30", "0.45", "0.50", None])
            call = asyncio.create_task(bid.set(100, limit) if limit else bid.withdraw())
            if chance.random() < 0.2:
                for _ in range(chance.randrange(10)):
                    await asyncio.sleep(0)
                await desk.kill(chance.randrange(desk.size))
            with suppress(CrossvenueError):
                await call
                returned += 1
                assert desk.open() == ([(100, Decimal(limit))] if limit else [])

    play(desk, bot)


def test_with_no_stream_a_quote_still_notices_fills_and_ends() -> None:
    desk = Desk()

    async def bot(client: Client) -> None:
        bid = StandingOrder(client, "A", "buy")
        await bid.set(100, "0.40")
        await desk.leave_no_room_for_streams()

        await desk.save(next(iter(desk.orders.values())), status="filled", filled=100)
        await bid.set(100, "0.40")
        assert desk.open() == [(100, Decimal("0.40"))]

        order = await client.submit("A", "buy", 7, "0.99")
        await desk.save(desk.orders[order.id], status="filled", filled=7)
        assert (await client.finished(order)).filled == 7

    play(desk, bot)


def test_an_order_that_cannot_be_followed_is_not_called_refused() -> None:
    desk = Desk()

    async def bot(client: Client) -> None:
        order = await client.submit("A", "buy", 7, "0.99")
        desk.revoked = True
        await desk.kill(0)
        with pytest.raises(OutcomeUnknown, match="bad-key"):
            await client.finished(order)

    play(desk, bot)


def test_a_stream_that_is_left_and_taken_up_again_repeats_no_state() -> None:
    async def bot(client: Client) -> None:
        sent = [await client.submit("A", "buy", 7, "0.99") for _ in range(2)]
        stream = client.order_stream()
        assert [(await anext(aiter(stream))).id for _ in sent] == [order.id for order in sent]

    play(Desk(), bot)
