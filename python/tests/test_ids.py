"""The client calls an order new only if it has just made the order's id."""

import asyncio
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import Client, OutcomeUnknown, StandingOrder
from crossvenue.clock import ClusterClock
from crossvenue.repeats import Repeater
from crossvenue.routers import Routers


def test_any_other_id_is_marked_as_a_possible_repeat(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(ClusterClock, "decide", Mock(return_value=datetime.now(UTC)))
    marks = []

    async def answer(request: web.BaseRequest) -> web.Response:
        marks.append(request.headers.get("Crossvenue-May-Repeat"))
        return web.json_response({"code": "lost", "lost": True}, status=504)

    async def submit(client: Client, name: str | None) -> str | None:
        with pytest.raises(OutcomeUnknown) as doubt:
            await client.submit("C0", "buy", 1, "0.5", client_order_id=name)
        return doubt.value.client_order_id

    async def calls() -> None:
        async with RawTestServer(answer) as server:
            urls = [str(server.make_url("/0"))]
            client = Client(urls, "key")
            client._routers = Routers(urls, "key", None)
            client._repeater = Repeater(client._routers)
            await submit(client, await submit(client, None))
            await submit(client, "hedge-17")
            with pytest.raises(OutcomeUnknown):
                await StandingOrder(client, "C0", "buy").set(1, "0.5")
            await client._routers.close()

    asyncio.run(calls())
    assert marks == ["false", "true", "true", "false"]
