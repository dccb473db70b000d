"""Each case shows an open bug, on a cluster of its own."""

import asyncio
import contextlib
import importlib
import sys
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from types import ModuleType
from typing import Any

from calls import ask, change, operate
from cluster import Router
from market import RECORD_SEC, expect
from procs import Failed
from trial import TWO_VENUES, Script, Trial, comes_true, main
from web import Json


def recorded(trial: Trial, venue: str = "alder") -> tuple[Decimal, Decimal, Decimal]:
    """The desk's size, cash and fees in the current contract, by the venue's record and in its own outcome."""
    time.sleep(RECORD_SEC)
    size = cash = fees = Decimal(0)
    for child in trial.children(venue=venue):
        for fill in child.fills:
            traded = Decimal(fill["size"]) * (1 if child.order["side"] == "buy" else -1)
            size, cash, fees = size + traded, cash - traded * Decimal(fill["price"]), fees + Decimal(fill["fee"])
    return size, cash - fees, fees


def library() -> ModuleType:
    """The checkout's own Python client."""
    sys.path.insert(0, str(Path("python/src").resolve()))
    try:
        return importlib.import_module("crossvenue")
    except ImportError as error:
        raise Failed(f"{error}, so nothing can be staged") from error


def followers_first(trial: Trial) -> list[Router]:
    leader = trial.cluster.leader()
    return [*trial.cluster.followers(leader), leader]


def urls(routers: list[Router]) -> list[str]:
    return [f"http://127.0.0.1:{router.http.port}" for router in routers]


def python_client(trial: Trial, routers: list[Router] | None = None) -> Any:
    return library().Client(urls(routers or trial.cluster.routers), trial.cluster.keys[trial.traders[0]])


async def soon(probe: Callable[[], object], seconds: float) -> bool:
    return await asyncio.to_thread(comes_true, probe, seconds)


def python_books_outlive_a_retired_contract(trial: Trial) -> str:
    """A bot follows two books. One contract is resolved and retired, and later the bot's router, a follower, dies.
    The control resolves it and does not retire it."""
    gone = trial.contract
    trial.new_contract()
    trial.show("alder", [("0.40", 100)], [("0.60", 100)])
    routers = followers_first(trial)
    bids: list[Decimal] = []

    async def follow(client: Any) -> None:
        async for book in client.books([gone, trial.contract]):
            bids.extend(level.price for level in book.bids if book.contract == trial.contract)

    async def play() -> str:
        async with python_client(trial, routers) as client:
            reader = asyncio.create_task(follow(client))
            expect(await soon(lambda: bids, 10), "no book came, so nothing can be staged")
            await asyncio.to_thread(change, trial, "POST", f"contracts/{gone}/resolution", {"payout": "1"})
            if not trial.control:
                expect(
                    await soon(lambda: operate(trial, "DELETE", f"contracts/{gone}").status == 200, 10),
                    "it did not retire, so nothing can be staged",
                )
            await asyncio.sleep(4)
            routers[0].kill()
            trial.venues["alder"].book(trial.contract, [("0.41", 100)], [("0.60", 100)])
            await soon(lambda: Decimal("0.41") in bids or reader.done(), 15)
            ended = repr(reader.exception()) if reader.done() else "nothing"
            reader.cancel()
            expect(Decimal("0.41") in bids, f"the live contract's book never came again, and `books` raised {ended}")
            return "the live contract's book went on at the next router"

    return asyncio.run(play())


def python_books_of_100_long_names_come_or_are_refused(trial: Trial) -> str:
    """A bot follows 100 contracts, the most that a stream takes, whose names have 44
    characters. In the control they have 24."""
    stem = "RAIN-MAY-2031-COUNTY" if trial.control else "will-it-rain-on-31-may-2031-in-county-no"
    names = [f"{stem}-{number:03}" for number in range(100)]
    for name in names:
        change(trial, "PUT", f"contracts/{name}", {"listings": [{"venue": "alder", "symbol": name}]})

    async def play() -> str:
        fresh, stale = set(), set()
        async with python_client(trial) as client:
            try:
                async with asyncio.timeout(30), contextlib.aclosing(client.books(names)) as books:
                    async for book in books:
                        (stale if book.stale else fresh).add(book.contract)
                        if len(fresh) == len(names):
                            break
            except library().Refused as refusal:
                return f"refused with {refusal.status}"
            except TimeoutError:
                plain = ask(trial, "GET", f"/v1/book-stream?contracts={','.join(names)}")
                raise Failed(
                    f"in 30 s {len(fresh)} books came, and {len(stale)} stale ones, with no error; a router answers {plain}"
                ) from None
        return "all 100 books came"

    return asyncio.run(play())


def python_second_submit_of_an_id_gets_the_order(trial: Trial) -> str:
    """A program that cannot tell whether its last run sent an order sends it again, under the same id and
    terms. The control reads it back by that id."""
    trial.show("alder", asks=[("0.40", 1000)])

    async def run(again: bool) -> Any:
        async with python_client(trial) as client:
            if again and trial.control:
                return await anext(client.orders(contract=trial.contract, clientOrderId="hedge-17"))
            return await client.finished(
                await client.submit(trial.contract, "buy", 100, "0.55", client_order_id="hedge-17")
            )

    first = asyncio.run(run(False))
    try:
        second = asyncio.run(run(True))
    except library().Refused as refusal:
        raise Failed(
            f"alder has filled {recorded(trial)[0]}, and the same call again raises Refused {refusal.status} {refusal}"
        ) from None
    expect(second.id == first.id and recorded(trial)[0] == 100, f"alder has filled {recorded(trial)[0]}")
    return "the second run got the first run's order"


CASES: dict[Script, Json] = {
    python_books_outlive_a_retired_contract: TWO_VENUES,
    python_books_of_100_long_names_come_or_are_refused: TWO_VENUES,
    python_second_submit_of_an_id_gets_the_order: TWO_VENUES,
}

if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--router-heap", "512m")))
