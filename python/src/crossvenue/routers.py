"""The connections to the routers, and the choice of one."""

import asyncio
import csv
import io
import json
import ssl
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from decimal import Decimal
from types import SimpleNamespace

import aiohttp

from .clock import ClusterClock
from .errors import Refused
from .models import Json

PROBE_SECONDS = 2.0
ANSWER_SECONDS = 6.0
REREADS_MAX = 2


@dataclass(frozen=True)
class Request:
    """An `urgent` one has connections of its own, so that it waits behind no order."""

    method: str
    path: str
    query: Mapping[str, str] = field(default_factory=dict)
    body: Json | None = None
    decided: datetime | None = None
    urgent: bool = False
    may_repeat: bool | None = None
    sequence: str | None = None


@dataclass(frozen=True)
class Answer:
    """`status` is 0 if there was none. `copies` is how often the request may have left this machine."""

    status: int
    body: Json
    copies: int = 1

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    @property
    def code(self) -> str:
        return str(self.body.get("code", "unavailable"))

    @property
    def detail(self) -> str:
        return str(self.body.get("detail", ""))

    @property
    def leaves_doubt(self) -> bool:
        """A refusal speaks only of the last copy. A 503 with no code is from a proxy, which may have passed it on."""
        refused = 400 <= self.status < 500 or (self.status == 503 and "code" in self.body)
        return self.copies > (1 if refused else 0)


@dataclass
class _Copies:
    """aiohttp sends a PUT or a DELETE again by itself if its connection breaks, and shows that only to a trace."""

    count: int = 0


async def _count_copy(session: aiohttp.ClientSession, context: SimpleNamespace, headers: object) -> None:
    if copies := context.trace_request_ctx:
        copies.count += 1


def parse(text: str | bytes) -> Json:
    value = json.loads(text or "{}", parse_float=Decimal)
    if not isinstance(value, dict):
        raise ValueError("the answer is no JSON object")
    return value


def time_text(when: datetime) -> str:
    if when.tzinfo is None:
        raise ValueError("a time must have a time zone")
    return when.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def _encode(value: object) -> object:
    if isinstance(value, datetime):
        return time_text(value)
    if isinstance(value, Decimal):
        return (
            int(value) if value == int(value) else float(value)
        )  # A size has too few digits for a float to change it.
    raise TypeError(f"cannot send a {type(value).__name__}")


class Routers:
    def __init__(self, urls: Sequence[str], key: str, ca: str | None) -> None:
        tls = ssl.create_default_context(cafile=ca)
        trace = aiohttp.TraceConfig()
        trace.on_request_headers_sent.append(_count_copy)

        def session() -> aiohttp.ClientSession:
            connector = aiohttp.TCPConnector(ssl=tls, limit=0)
            headers = {"Authorization": f"Bearer {key}"}
            return aiohttp.ClientSession(connector=connector, headers=headers, trace_configs=[trace])

        self.urls = list(urls)
        self.current = self.urls[0]
        self._silent: set[str] = set()
        """While no router serves, those that did not answer their last probe."""
        self._usual = session()
        self._urgent = session()
        self.clock = ClusterClock()

    async def close(self) -> None:
        await self._usual.close()
        await self._urgent.close()

    def leave(self, url: str) -> None:
        """Goes on to the next router, unless another call has already left this one."""
        if url == self.current:
            self.current = self.other_than([url]) or url

    def other_than(self, tried: Collection[str]) -> str | None:
        """The router to try next, or None once all that may answer have been tried."""
        start = self.urls.index(self.current)
        in_turn = self.urls[start:] + self.urls[:start]
        return next((url for url in in_turn if url not in tried and url not in self._silent), None)

    async def find(self, patience: float) -> None:
        """Returns once a router with a leader in reach has told the time."""
        deadline = time.monotonic() + patience
        while not await self._choose():
            if time.monotonic() > deadline:
                raise Refused(0, "no-leader", f"no router has a leader in reach; {self._last_probe}")
            await asyncio.sleep(0.1)
        for _ in range(REREADS_MAX):  # The first call also connects, which says nothing of when the clock was read.
            if not self.clock.precise:
                await self._probe(self.current)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(1)
            await self._choose()

    async def _choose(self) -> bool:
        """Prefers a router that serves every shard, then one that has some leader in reach. Returns whether one has."""
        answers = dict([await self._probe(self.current)])
        if not any(answer.body.get("serving") for answer in answers.values()):
            answers |= await self._probe_until_one_serves([url for url in self.urls if url not in answers])
        serving = [url for url, answer in answers.items() if answer.body.get("serving")]
        best = serving or [url for url, answer in answers.items() if answer.body.get("leaderInReach")]
        self._silent = {url for url, answer in answers.items() if best and not serving and not answer.status}
        if best and self.current not in best:
            self.current = best[0]
        return any(answer.body.get("leaderInReach") for answer in answers.values())

    async def _probe_until_one_serves(self, urls: Sequence[str]) -> dict[str, Answer]:
        """All are asked at once, so that silent ones hold up no other."""
        answers = {}
        async with asyncio.TaskGroup() as group:
            probes = [group.create_task(self._probe(url)) for url in urls]
            for probe in asyncio.as_completed(probes):
                url, answer = await probe
                answers[url] = answer
                if answer.body.get("serving"):
                    break
            for task in probes:
                task.cancel()
        return answers

    async def _probe(self, url: str) -> tuple[str, Answer]:
        asked = time.monotonic()
        answer = await self.attempt(url, Request("GET", "/v1/status"), PROBE_SECONDS)
        self._last_probe = f"{url} gave {answer.detail or answer.status}"
        if answer.body.get("leaderInReach"):
            self.clock.read(datetime.fromisoformat(answer.body["time"]), asked)
        return url, answer

    async def attempt(self, url: str, request: Request, seconds: float = ANSWER_SECONDS) -> Answer:
        headers = {"Crossvenue-Decided": time_text(request.decided)} if request.decided else {}
        if request.sequence:
            headers["Crossvenue-Sequence"] = request.sequence
        if request.may_repeat is not None:
            headers["Crossvenue-May-Repeat"] = "true" if request.may_repeat else "false"
        data = None if request.body is None else json.dumps(request.body, default=_encode)
        session = self._urgent if request.urgent else self._usual
        timeout = aiohttp.ClientTimeout(total=seconds)
        if "heartbeat" in request.query:  # An export may take any time, while its router shows that it is at work.
            timeout = aiohttp.ClientTimeout(connect=seconds, sock_read=seconds)
        copies = _Copies()
        try:
            async with session.request(
                request.method,
                url + request.path,
                params=request.query,
                data=data,
                headers=headers,
                timeout=timeout,
                allow_redirects=False,
                trace_request_ctx=copies,
            ) as response:
                body = await response.read()
                if response.content_type == "text/csv":
                    rows = list(csv.DictReader(io.StringIO(body.decode(), newline="")))
                    return Answer(response.status, {"rows": rows, "cursor": response.headers.get("Crossvenue-Cursor")})
                return Answer(response.status, parse(body), copies.count)
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            return Answer(0, {"detail": f"no answer ({str(error) or 'timed out'})"}, copies.count)

    async def open_socket(self, url: str, path: str, query: Mapping[str, str]) -> aiohttp.ClientWebSocketResponse:
        async with asyncio.timeout(ANSWER_SECONDS):
            closing = aiohttp.ClientWSTimeout(ws_close=0.2)
            return await self._usual.ws_connect(url + path, params=query, max_msg_size=0, timeout=closing)
