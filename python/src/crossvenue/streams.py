"""Streams of orders and of books, which go on at another router when theirs fails."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, suppress

import aiohttp

from .errors import Refused, StreamGap
from .models import Book, Json, Order
from .routers import Routers, parse
from .versions import NewestOrders, ToldVersions

SILENCE_SECONDS = 4.0
STALE_SECONDS = 3.0

# A refused upgrade's body cannot be read, so its code follows from its status.
REFUSALS = {400: "invalid", 401: "bad-key", 403: "forbidden", 404: "not-found", 414: "url-too-long", 429: "too-many"}


def _refusal(status: int, path: str, query: Mapping[str, str]) -> Refused:
    return Refused(status, REFUSALS.get(status, "invalid"), f"{path} refused {dict(query)}")


async def messages(routers: Routers, path: str, query: Callable[[], Mapping[str, str]]) -> AsyncGenerator[Json, None]:
    """A 429 speaks of one router alone, so it is raised only once every router that answers has given it."""
    statuses: dict[str, int] = {}
    while True:
        url = routers.other_than(statuses) or routers.current
        statuses[url] = 0
        try:
            async with await routers.open_socket(url, path, query()) as socket:
                statuses[url] = 101
                idle_beats = 0
                while idle_beats < SILENCE_SECONDS:
                    frame = await socket.receive(SILENCE_SECONDS)
                    if frame.type != aiohttp.WSMsgType.TEXT:
                        break
                    message = parse(frame.data)
                    if "serving" in message:
                        idle_beats = 0 if message["serving"] else idle_beats + 1
                    yield message
        except aiohttp.WSServerHandshakeError as error:
            statuses[url] = error.status
            if 400 <= error.status < 500 and error.status not in (408, 429):
                raise _refusal(error.status, path, query()) from None
        except (aiohttp.ClientError, OSError):
            pass
        if not routers.other_than(statuses):
            if set(statuses.values()) - {0} == {429}:
                raise _refusal(429, path, query())
            statuses.clear()
        await asyncio.sleep(0.2)


async def first_cursor(routers: Routers, patience: float) -> str:
    """It is empty if no router has room for a stream."""
    stream = messages(routers, "/v1/stream", lambda: {"heartbeat": "true"})
    try:
        async with asyncio.timeout(patience), aclosing(stream):
            return str((await anext(stream))["cursor"])
    except TimeoutError:
        raise Refused(0, "unavailable", "no router opened a WebSocket") from None
    except Refused as refusal:
        if refusal.status != 429:
            raise
        return ""


class OrderStream:
    """Your orders as they change. An order may skip states, never repeats one, and goes back only after a gap."""

    def __init__(self, routers: Routers, newest: NewestOrders, path: str, cursor: str) -> None:
        self.cursor = cursor
        """It covers the orders before the one in hand. Store it, to resume from there after a restart."""
        self._routers = routers
        self._newest = newest
        self._path = path
        self._told = ToldVersions()
        self._raised_gaps: set[int] = set()

    @property
    def live(self) -> bool:
        """Whether it has caught up since it last had to connect."""
        return not self._told.catching_up

    async def __aiter__(self) -> AsyncGenerator[Order, None]:
        def query() -> dict[str, str]:
            self._told.catching_up = True
            return {"heartbeat": "true", "live": "true", "cursor": self.cursor}

        async with aclosing(messages(self._routers, self._path, query)) as stream:
            async for message in stream:
                if "orderId" in message:
                    received = Order.read(message)
                    order = self._newest.merge(received)
                    news = self._told.is_news(order)
                    self._told.note(order, received)
                    if news:
                        yield order
                elif "gap" in message and message["shard"] not in self._raised_gaps:
                    self._raised_gaps.add(message["shard"])
                    self._newest.doubt_open()
                    self._told.doubt_all()
                    raise StreamGap(message["shard"])
                elif "live" in message:
                    self._told.catching_up = False
                    self._raised_gaps.clear()
                self.cursor = message["cursor"]


async def latest_books(
    routers: Routers, contracts: Sequence[str], view: Mapping[str, str], exists: Callable[[str], Awaitable[bool]]
) -> AsyncGenerator[Book, None]:
    """A task reads ahead, so that a slow caller gets the latest book, and not those that waited in the socket."""
    waiting: dict[str, Json] = {}
    heard = dict.fromkeys(contracts, time.monotonic())
    news = asyncio.Event()

    names = list(contracts)

    async def read() -> None:
        begun = False
        while True:
            try:
                async for book in messages(routers, "/v1/book-stream", lambda: {"contracts": ",".join(names), **view}):
                    begun = True
                    waiting[book["contract"]] = book
                    heard[book["contract"]] = time.monotonic()
                    news.set()
            except Refused as refusal:
                # A name that was unknown from the start is a mistake. Any other has been retired since.
                if refusal.status != 404 or not begun:
                    raise
                names[:] = [name for name in names if await exists(name)]
                if not names:
                    raise
                await asyncio.sleep(0.2)

    reader = asyncio.create_task(read())
    try:
        while not reader.done():
            stale = next((name for name, at in heard.items() if time.monotonic() - at > STALE_SECONDS), None)
            if stale is not None:
                del heard[stale]
                waiting.pop(stale, None)
                yield Book(stale, stale=True)
            elif waiting:
                yield Book.read(waiting.pop(next(iter(waiting))))
            else:
                news.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(0.25):
                        await news.wait()
        reader.result()
    finally:
        reader.cancel()
