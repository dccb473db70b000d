"""What the drop copy makes of a gap, from a scripted router."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from crossvenue import OrderStream, StreamGap
from crossvenue.routers import Routers
from crossvenue.versions import NewestOrders


def test_each_gap_is_raised_once_although_the_router_repeats_it() -> None:
    async def answer(request: web.BaseRequest) -> web.StreamResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        for shard in (0, 1):
            await socket.send_json({"gap": True, "shard": shard, "cursor": "1.1"})
        await socket.receive()
        return socket

    async def follow() -> None:
        async with RawTestServer(answer) as server, asyncio.timeout(60):
            routers = Routers([str(server.make_url("/0"))], "key", None)
            stream = OrderStream(routers, NewestOrders(), "/v1/admin/stream", "1.1")
            for shard in (0, 1):
                with pytest.raises(StreamGap, match=f"shard {shard}"):
                    await anext(aiter(stream))
            await routers.close()

    asyncio.run(follow())
