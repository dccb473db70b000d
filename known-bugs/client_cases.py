"""Each case shows an open bug, on a cluster of its own."""

import asyncio
import contextlib
import importlib
import sys
from collections.abc import Awaitable
from pathlib import Path
from types import ModuleType
from typing import Any

from cluster import Router
from market import expect
from procs import Failed
from relays import STREAMS_MAX, dial, upgrade
from trial import TWO_VENUES, Script, Trial, main
from web import Json


def library() -> ModuleType:
    """The checkout's own Python client."""
    sys.path.insert(0, str(Path("python/src").resolve()))
    try:
        return importlib.import_module("crossvenue")
    except ImportError as error:
        raise Failed(f"{error}, so nothing can be staged") from error


def python_client(trial: Trial, routers: list[Router], **options: float) -> Any:
    urls = [f"http://127.0.0.1:{router.http.port}" for router in routers]
    return library().Client(urls, trial.cluster.keys[trial.traders[0]], **options)


def followers_first(trial: Trial) -> list[Router]:
    leader = trial.cluster.leader()
    return [*trial.cluster.followers(leader), leader]


async def outcome(call: Awaitable[object]) -> str:
    try:
        await call
    except library().CrossvenueError as error:
        return f"{type(error).__name__} {error.code}"
    return "ok"


def python_stream_passes_a_full_router(trial: Trial) -> str:
    """A bot's router is killed. The next has 64 of its trader's streams, and the third has none. In the control the next has 60."""
    routers = followers_first(trial)
    trial.show("alder", asks=[("0.40", 100)])

    async def play() -> str:
        async with python_client(trial, routers) as client:
            routers[0].kill()
            await asyncio.sleep(3)
            order = await client.submit(trial.contract, "buy", 100, "0.55")
            ended = await outcome(asyncio.wait_for(client.finished(order), 30))
            await asyncio.sleep(10)
            figure = (
                f"the venues filled {trial.filled_at()}; finished() ended {ended}, "
                f"and 10 s later latest() is {client.latest(order).status} with {client.latest(order).filled}"
            )
            expect(client.latest(order).final, figure)
            return figure

    with contextlib.ExitStack() as others:
        for _ in range(STREAMS_MAX - 4 * trial.control):
            stream = others.enter_context(dial(routers[1].http.port))
            stream.sendall(upgrade(trial.cluster.keys[trial.traders[0]]))
            expect(b" 101 " in stream.recv(100), "a stream was refused, so nothing can be staged")
        return asyncio.run(play())


CASES: dict[Script, Json] = {
    python_stream_passes_a_full_router: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
