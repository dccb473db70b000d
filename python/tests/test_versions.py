"""What the client knows of an order once many later ones have finished, from a scripted router."""

import asyncio
import weakref
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import Client, CrossvenueError, Order, Refused, StandingOrder, StreamGap
from crossvenue.models import Json
from crossvenue.versions import FINISHED_MAX


def state(name: str, status: str, version: int, day: int = 1) -> Json:
    terms = {"contract": "C0", "side": "buy", "outcome": "yes", "size": 1, "limit": "0.5"}
    trades = {"filled": 0, "traded": {"size": 0, "fees": "0", "averageNetPrice": None}, "fills": [], "corrections": []}
    entry = {"orderId": name, "clientOrderId": name, "createdAt": f"2027-01-0{day}T00:00:00Z"}
    return {**entry, **terms, **trades, "status": status, "version": version, "cursor": "1"}


class Router:
    """It takes each submit for the order `old`, which has filled by the time that anyone asks."""

    def __init__(self) -> None:
        self.clients_own: asyncio.Queue[web.WebSocketResponse] = asyncio.Queue()
        self.programs_own: asyncio.Queue[web.WebSocketResponse] = asyncio.Queue()
        self.submits = 0
        self.restored = False
        self.bobs: list[tuple[str, int]] = []

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.path == "/v1/stream":
            socket = web.WebSocketResponse()
            await socket.prepare(request)
            if "cursor" in request.query:
                (self.clients_own if request.query["cursor"] else self.programs_own).put_nowait(socket)
            await socket.send_json({"live": True, "cursor": "1"})
            await socket.receive()
            return socket
        if request.method == "POST":
            self.submits += 1
            return web.json_response(state("old", "working", 1))
        if self.restored and request.path == "/v1/orders/old":
            return web.json_response({"code": "lost", "lost": True}, status=504)
        if request.path == "/v1/me":
            return web.json_response({"name": "ann"})
        if request.path == "/v1/orders/bobs":
            return web.json_response(state("bobs", *self.bobs.pop(0)) | {"trader": "bob"})
        if request.path == "/v1/orders/amended":
            return web.json_response(state("amended", "working", 2 if self.restored else 7))
        if request.path == "/v1/orders/old":
            return web.json_response(state("old", "filled", 3))
        if request.path.startswith("/v1/orders/"):
            return web.json_response({"code": "not-found"}, status=404)
        return web.json_response({"serving": True, "leaderInReach": True, "time": "2027-01-01T00:00:00Z"})

    async def finish_many(self, client: Client) -> None:
        stream = aiter(client.order_stream())
        first = asyncio.ensure_future(anext(stream))
        self.send_many(await self.programs_own.get())
        await first
        while (await anext(stream)).id != "last":
            pass

    def send_many(self, socket: web.WebSocketResponse) -> None:
        async def send() -> None:
            for name in [*map(str, range(FINISHED_MAX)), "last"]:
                await socket.send_json(state(name, "filled", 9, day=2))

        self._sending = asyncio.create_task(send())


@asynccontextmanager
async def connected() -> AsyncIterator[tuple[Router, Client]]:
    router = Router()
    async with (
        asyncio.timeout(30),
        RawTestServer(router.answer) as server,
        Client([str(server.make_url(""))], "key") as client,
    ):
        yield router, client


def test_a_copy_that_the_program_kept_leads_to_the_end_and_a_standing_order_is_sent_again() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            quote = StandingOrder(client, "C0", "buy")
            await quote.set(1, "0.5")
            kept = quote.order
            assert kept
            await (await router.clients_own.get()).send_json(state("old", "filled", 3))
            await client.finished(kept)
            await router.finish_many(client)

            assert client.latest(kept).status == "filled"
            await quote.set(1, "0.5")
            assert router.submits == 2

    asyncio.run(trade())


def test_an_order_that_nobody_kept_is_freed_and_a_late_answer_about_it_is_checked() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            ended = weakref.ref(await client.order("old"))
            await router.finish_many(client)
            assert ended() is None

            late = await client.submit("C0", "buy", 1, "0.5")
            assert (await client.finished(late)).status == "filled"

    asyncio.run(trade())


def test_a_copy_from_before_the_client_began_is_checked() -> None:
    async def trade() -> None:
        async with connected() as (_, client):
            assert (await client.finished(Order.read(state("old", "working", 1)))).status == "filled"
            for _attempt in range(2):
                with pytest.raises(Refused, match="not-found"):
                    await client.finished(Order.read(state("removed", "working", 1)))

    asyncio.run(trade())


def test_a_stream_that_told_an_end_early_does_not_go_back() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            await client.order("old")
            stream = aiter(client.order_stream())
            first = asyncio.ensure_future(anext(stream))
            socket = await router.programs_own.get()
            await socket.send_json(state("old", "working", 1))
            assert (await first).status == "filled"
            router.send_many(socket)
            while (await anext(stream)).id != "last":
                pass

            for message in state("old", "working", 2), state("old", "filled", 3), state("next", "working", 10, day=3):
                await socket.send_json(message)
            assert (await anext(stream)).id == "next"

    asyncio.run(trade())


def test_after_a_gap_a_lost_quote_is_sent_again_and_an_amended_order_goes_back() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            quote = StandingOrder(client, "C0", "buy")
            await quote.set(1, "0.5")
            lost, amended = quote.order, await client.order("amended")
            assert lost

            router.restored = True
            await (await router.clients_own.get()).send_json({"gap": True, "shard": 0, "cursor": "1"})

            with pytest.raises(CrossvenueError, match="lost"):
                await client.finished(lost)
            await quote.set(1, "0.5")
            assert router.submits == 2
            await router.clients_own.get()
            await client.order("amended")
            assert client.latest(amended).version == 2

    asyncio.run(trade())


def test_a_stream_tells_the_state_to_which_a_restore_took_an_order_back() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            stream = client.order_stream()
            orders = aiter(stream)
            first = asyncio.ensure_future(anext(orders))
            socket = await router.programs_own.get()
            for message in state("amended", "working", 7), state("same", "filled", 1):
                await socket.send_json(message)
            assert [(await first).version, (await anext(orders)).version] == [7, 1]

            router.restored = True
            await socket.send_json({"gap": True, "shard": 0, "cursor": "1"})
            with pytest.raises(StreamGap):
                await anext(orders)

            orders = aiter(stream)
            first = asyncio.ensure_future(anext(orders))
            await router.clients_own.get()  # A stream that resumes comes after the client's own.
            socket = await router.clients_own.get()
            for name, version in ("same", 1), ("amended", 2), ("amended", 2), ("amended", 3), ("last", 9):
                await socket.send_json(state(name, "working" if name == "amended" else "filled", version))
            told = [await first]
            while told[-1].id != "last":
                told.append(await anext(orders))
            assert [order.version for order in told] == [2, 3, 9]

    asyncio.run(trade())


def test_another_traders_order_is_asked_about_since_no_stream_tells_of_it() -> None:
    async def trade() -> None:
        async with connected() as (router, client):
            router.bobs = [("working", 1), ("working", 2), ("working", 3), ("filled", 4)]
            order = await client.order("bobs")

            assert (await client.current(order)).version == 2
            assert (await client.finished(order)).status == "filled"

    asyncio.run(trade())
