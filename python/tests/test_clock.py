"""How the client dates its changes when routers' answers are slow on their way back."""

import asyncio
import time
from datetime import UTC, datetime, timedelta

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import Client
from crossvenue.clock import ClusterClock

NOON = datetime(2030, 1, 1, 12, tzinfo=UTC)


def cluster_time() -> datetime:
    return NOON + timedelta(seconds=time.monotonic())


def test_a_cancel_all_is_never_dated_before_its_call_and_an_order_never_after() -> None:
    decided: dict[str, datetime] = {}
    came: dict[str, datetime] = {}
    sequences: list[str | None] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        told = cluster_time()
        if stated := request.headers.get("Crossvenue-Decided"):
            decided[request.method], came[request.method] = datetime.fromisoformat(stated), told
            sequences.append(request.headers.get("Crossvenue-Sequence"))
        await asyncio.sleep(0.2)
        if request.path == "/v1/stream":
            socket = web.WebSocketResponse()
            socket.headers["Crossvenue-Cursor"] = "1"
            await socket.prepare(request)
            await socket.send_json({"heartbeat": True, "serving": True, "cursor": "1"})
            await socket.receive()
            return socket  # type: ignore[return-value]
        return web.json_response({"serving": True, "leaderInReach": True, "time": told.isoformat(), "name": "T0"})

    async def call() -> datetime:
        async with RawTestServer(answer) as server, Client([str(server.make_url(""))], "k" * 32) as client:
            await client.change("POST", "/v1/orders", {})
            called = cluster_time()
            await asyncio.gather(client.cancel_all(), client.change("POST", "/v1/orders", {}))
            return called

    called = asyncio.run(call())
    assert decided["POST"] <= came["POST"]
    assert decided["DELETE"] >= called
    assert sorted(each.split(".")[1] if each else "" for each in sequences) == ["", "1", "2"]


@pytest.mark.parametrize("set_by", [0, 60, -60])
def test_the_bounds_hold_the_time_after_a_slow_answer(set_by: int) -> None:
    clock = ClusterClock()
    clock.read(cluster_time(), time.monotonic() - 0.001)
    step = timedelta(seconds=set_by)

    asked = time.monotonic() - 2
    clock.read(cluster_time() + step - timedelta(seconds=1), asked)

    before = cluster_time() + step
    assert clock.decide_cancel_all()[0] >= before
    if set_by >= 0:
        assert clock.now() <= cluster_time() + step


def test_an_order_just_after_a_cancel_all_is_numbered_after_it_and_still_dated_early() -> None:
    clock = ClusterClock()
    clock.read(cluster_time() - timedelta(seconds=30), time.monotonic() - 60)
    assert clock.number_of_order() is None

    run, number = clock.decide_cancel_all()[1].split(".")

    assert clock.decide() <= cluster_time()
    assert clock.number_of_order() == f"{run}.{int(number) + 1}"
