"""A whole client beside scripted routers, some of which are frozen, full or short of a shard."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager
from datetime import UTC, datetime

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import Client, Refused
from crossvenue.models import Json


class Cluster:
    def __init__(self, size: int) -> None:
        self.size = size
        self.frozen: set[int] = set()
        self.serving = True
        self.upgrade_refusals: dict[int, int] = {}
        self.contracts = {"A", "B"}
        self.orders: dict[str, Json] = {}
        self.last_order: Json = {}
        self.heard: list[tuple[int, str]] = []
        self.waiting: list[tuple[int, str]] = []

    @asynccontextmanager
    async def client(self, key: str = "key") -> AsyncIterator[Client]:
        async with RawTestServer(self.answer) as server, asyncio.timeout(60):
            urls = [str(server.make_url(f"/{number}")) for number in range(self.size)]
            async with Client(urls, key) as client:
                yield client

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        _, number, _, kind, *name = request.path.split("/")
        call = int(number), kind
        self.heard.append(call)
        if call[0] in self.frozen:
            self.waiting.append(call)
            try:
                await asyncio.Event().wait()
            finally:
                self.waiting.remove(call)
        if kind == "status":
            now = datetime.now(UTC).isoformat()
            return web.json_response({"serving": self.serving, "leaderInReach": True, "time": now})
        if kind == "leases" and not self.serving:
            return web.json_response({"code": "outcome-unknown", "shardsWithIt": [0]}, status=504)
        if kind == "books" and name[0] not in self.contracts:
            return web.json_response({"code": "not-found"}, status=404)
        if kind == "orders" and request.method != "DELETE":
            return await self.order(request)
        if kind.endswith("stream"):
            return await self.stream(call[0], request)
        return web.json_response({})

    async def order(self, request: web.BaseRequest) -> web.Response:
        if request.method == "GET" and "clientOrderId" not in request.query:
            return web.json_response(self.last_order | {"status": "filled", "version": 2})
        if request.method == "GET":
            return web.json_response({"orders": [self.orders[request.query["clientOrderId"]]]})
        terms = await request.json()
        if self.orders.setdefault(terms["clientOrderId"], terms) != terms:
            return web.json_response({"code": "id-in-use"}, status=409)
        traded = {"size": 0, "fees": "0", "averageNetPrice": None}
        state = {"orderId": "o1", "outcome": "yes", "status": "working", "filled": 0, "traded": traded, "version": 1}
        state["size"] = terms["size"] or 0  # An order in dollars gives none.
        self.last_order = terms | state | {"fills": [], "corrections": [], "createdAt": terms["enterBy"]}
        return web.json_response(self.last_order)

    async def stream(self, router: int, request: web.BaseRequest) -> web.StreamResponse:
        """A stream of books closes after one of each."""
        names = request.query["contracts"].split(",") if "contracts" in request.query else []
        if router in self.upgrade_refusals or not self.contracts.issuperset(names):
            return web.Response(status=self.upgrade_refusals.get(router, 404))
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        for name in names:
            await socket.send_json({"contract": name, "bids": [], "asks": [], "router": router})
        if not names:
            await socket.send_json({"cursor": "1"})
            await socket.receive()
        return socket


def play(cluster: Cluster, bot: Callable[[Client], Awaitable[None]]) -> None:
    async def run() -> None:
        async with cluster.client() as client:
            await bot(client)

    asyncio.run(run())


async def until(condition: Callable[[], object]) -> None:
    while not condition():  # noqa: ASYNC110
        await asyncio.sleep(0.01)


async def first_book(client: Client, *names: str) -> Json:
    async with aclosing(client.books(list(names))) as books:
        while (book := await anext(books)).stale:
            pass
        return book.raw


def test_a_renewal_reaches_a_live_router_while_the_frozen_ones_still_hold_theirs() -> None:
    cluster = Cluster(5)

    async def bot(client: Client) -> None:
        async with client.lease("mine", ttl=4):
            cluster.frozen = {0, 1, 2, 3}
            held = {(router, "leases") for router in cluster.frozen}
            await until(lambda: (4, "leases") in cluster.heard and held.issubset(cluster.waiting))

    cluster.serving = False  # Each renewal is then saved only in part, which is enough to begin.
    play(cluster, bot)


def test_a_long_lease_that_a_shard_lacks_is_soon_renewed_again() -> None:
    cluster = Cluster(1)
    cluster.serving = False

    async def bot(client: Client) -> None:
        async with client.lease("mine", ttl=3600):
            await until(lambda: cluster.heard.count((0, "leases")) >= 3)

    play(cluster, bot)


def test_with_a_shard_down_no_call_goes_to_a_router_that_is_known_to_be_silent() -> None:
    cluster = Cluster(4)
    cluster.serving = False
    cluster.frozen = {0, 1, 3}

    async def bot(client: Client) -> None:
        while cluster.heard.count((2, "status")) < 3:
            await client.cancel_all()
            await asyncio.sleep(0.1)

    play(cluster, bot)
    assert {router for router, kind in cluster.heard if kind != "status"} == {2}


def test_a_stream_passes_routers_that_are_full() -> None:
    cluster = Cluster(3)
    cluster.upgrade_refusals = {0: 429, 1: 429}

    async def bot(client: Client) -> None:
        assert (await first_book(client, "A"))["router"] == 2

    play(cluster, bot)


@pytest.mark.parametrize("status", [400, 401, 403, 404, 414, 429, 431])
def test_a_stream_raises_what_no_router_takes(status: int) -> None:
    cluster = Cluster(3)

    async def bot(client: Client) -> None:
        cluster.upgrade_refusals = dict.fromkeys(range(3), status)
        with pytest.raises(Refused) as refusal:
            await first_book(client, "A")
        assert refusal.value.status == status

    play(cluster, bot)


def test_books_go_on_without_a_retired_contract_but_do_not_begin_with_an_unknown_one() -> None:
    cluster = Cluster(2)

    async def bot(client: Client) -> None:
        with pytest.raises(Refused, match="not-found"):
            await first_book(client, "A", "TYPO")
        later = []
        with pytest.raises(Refused, match="not-found"):
            async for book in client.books(["A", "B"]):
                cluster.contracts.discard("A")
                if any(kind == "books" for _, kind in cluster.heard) and not book.stale:
                    later.append(book.contract)
                    cluster.contracts.clear()
        assert set(later) == {"B"}

    play(cluster, bot)


def test_a_second_submit_of_an_id_gets_its_order_only_if_the_terms_are_the_same() -> None:
    async def bot(client: Client) -> None:
        first = await client.submit("A", "buy", 100, "0.55", client_order_id="hedge")
        assert await client.submit("A", "buy", 100, "0.55", client_order_id="hedge") == first
        with pytest.raises(Refused, match="id-in-use"):
            await client.submit("A", "buy", 101, "0.55", client_order_id="hedge")

    play(Cluster(1), bot)


@pytest.mark.parametrize("refusals", [{1: 429, 2: 429}, {0: 429, 1: 429, 2: 429}])
def test_an_order_is_asked_about_while_no_stream_catches_up(refusals: dict[int, int]) -> None:
    """A router that takes the stream never says that it is live, as if it were cut off."""
    cluster = Cluster(3)
    cluster.upgrade_refusals = refusals

    async def bot(client: Client) -> None:
        assert (await client.finished(await client.submit("A", "buy", 100, "0.55"))).status == "filled"

    play(cluster, bot)
