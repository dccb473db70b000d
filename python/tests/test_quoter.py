"""The client and its example on three real routers. The venues' own records are the judge."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from crossvenue import Client, Refused

PYTHON = Path(__file__).parent.parent
SCENARIO = """
traders: 2
contracts: 2
market: {updatesPerSec: 0}
faults: null
venues: {birch: null, cedar: null, dogwood: null, elm: null, fir: null}
"""


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.02)


class Cluster:
    def __init__(self, folder: Path) -> None:
        info = json.loads((folder / "cluster.json").read_text())
        self.venue = info["venues"][0]
        self.key: str = info["traders"][0]["key"]
        self.leader_first = sorted(info["routers"], key=lambda router: self.role(router["http"]) != "leader")
        self.urls: list[str] = [router["http"] for router in self.leader_first]

    @staticmethod
    def role(url: str) -> str:
        with urllib.request.urlopen(url + "/v1/status") as answer:
            return str(json.load(answer)["shards"][0]["role"])

    def signal(self, router: int, number: signal.Signals) -> None:
        os.kill(self.leader_first[router]["pid"], number)

    def set_book(self, bid: str, ask: str, ask_size: int = 1000) -> None:
        body = json.dumps({"bids": [[bid, 1000]], "asks": [[ask, ask_size], ["0.90", 1000]]}).encode()
        urllib.request.urlopen(urllib.request.Request(self.venue["control"] + "/book/C0", body, method="PUT")).close()

    def record(self) -> list[dict[str, Any]]:
        lines = Path(self.venue["record"]).read_text().splitlines(keepends=True)
        return [json.loads(line) for line in lines if line.endswith("\n")]

    def books(self) -> Iterator[list[tuple[str, Decimal, int]]]:
        """The desk's children at the venue after each event, as side, price and open size."""
        children: dict[str, tuple[str, Decimal, int]] = {}
        for event in self.record():
            if event["event"] == "order":
                children[event["id"]] = event["side"], Decimal(event["price"]), event["size"]
            elif event["event"] == "fill":
                side, price, size = children[event["id"]]
                children[event["id"]] = side, price, size - event["size"]
            elif event["event"] == "done":
                children.pop(event["id"], None)
            yield sorted(children.values())

    def quotes_around(self, bid: str, ask: str) -> bool:
        *_, book = self.books()
        behind = [Decimal(bid) - price if side == "buy" else price - Decimal(ask) for side, price, _ in book]
        return open_sizes(book) == [100, 100] and all(Decimal("0.01") <= gap <= Decimal("0.04") for gap in behind)

    def filled(self) -> int:
        return sum(event["size"] for event in self.record() if event["event"] == "fill")


def open_sizes(book: list[tuple[str, Decimal, int]]) -> list[int]:
    return [sum(size for side, _, size in book if side == wanted) for wanted in ("buy", "sell")]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "still.yaml").write_text(SCENARIO)
    command = [
        f"{PYTHON.parent}/crossvenue",
        "up",
        "--frugal",
        f"--dir={tmp_path}/run",
        f"--scenario={tmp_path}/still.yaml",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout and any("Ready" in line for line in up.stdout)
            yield Cluster(tmp_path / "run")
        finally:
            up.terminate()


def test_the_quoter_outlives_its_leader_and_its_quotes_do_not_outlive_it(cluster: Cluster) -> None:
    example = PYTHON / "examples/quoter.py"
    assert len(example.read_text().splitlines()) < 40
    cluster.set_book("0.40", "0.60")
    settings = {"CROSSVENUE_URL": ",".join(cluster.urls), "CROSSVENUE_KEY": cluster.key}
    with subprocess.Popen([sys.executable, example, "C0"], env=os.environ | settings) as quoter:
        try:
            eventually(lambda: cluster.quotes_around("0.40", "0.60"))
            cluster.signal(0, signal.SIGKILL)
            cluster.set_book("0.20", "0.30", ask_size=40)  # This trades with the bid while there is no leader.
            eventually(lambda: cluster.quotes_around("0.20", "0.90"))
            cluster.set_book("0.45", "0.55")
            eventually(lambda: cluster.quotes_around("0.45", "0.55"))
        finally:
            quoter.kill()

    eventually(lambda: not list(cluster.books())[-1])
    assert cluster.filled() == 40
    assert max(max(open_sizes(book)) for book in cluster.books()) == 100

    async def check() -> None:
        async with Client(cluster.urls, cluster.key) as client:
            orders = [
                (str(order.side), int(order.traded), str(order.reason)) async for order in client.orders(limit="1")
            ]
            assert sorted(orders) == [("buy", 40, "lease"), ("sell", 0, "lease")] or (
                # An election of over 3 s makes the book stale, and the quoter then withdraws its first pair.
                sorted(orders)
                == [("buy", 0, "lease"), ("buy", 40, "trader"), ("sell", 0, "lease"), ("sell", 0, "trader")]
            )

    asyncio.run(check())


def test_orders_at_a_frozen_leader_trade_at_most_once_and_the_stream_tells_of_each(cluster: Cluster) -> None:
    cluster.set_book("0.40", "0.50")

    async def trade() -> None:
        async with Client(cluster.urls, cluster.key) as client, asyncio.timeout(120):
            async for book in client.books(["C0"]):
                if book.outside_ask and book.outside_ask.price == Decimal("0.50"):
                    break
            stream = client.order_stream()
            first = await client.submit("C0", "buy", 1, "0.10", "gtc")
            async for _ in stream:
                break
            cluster.signal(0, signal.SIGSTOP)
            try:
                orders = await asyncio.gather(
                    *(client.submit("C0", "buy", 3, "0.60", "gtc", enter_within=25) for _ in range(20))
                )
            finally:
                cluster.signal(0, signal.SIGCONT)

            waiting = {order.id for order in orders}
            async for order in client.order_stream(stream.cursor):
                waiting -= {order.id} if order.traded == 3 else set()
                if not waiting:
                    break
            assert (await client.finished(await client.cancel(first.id))).status == "cancelled"
            with pytest.raises(Refused, match="unknown-contract"):
                await client.submit("C9", "buy", 1, "0.50")
            with pytest.raises(Refused, match="not-found"):
                await anext(client.books(["C9"]))

    asyncio.run(trade())
    assert cluster.filled() == 60


def test_ctrl_c_and_a_closed_pipe_print_no_error(cluster: Cluster) -> None:
    cluster.set_book("0.40", "0.60")
    settings = os.environ | {"CROSSVENUE_URL": ",".join(cluster.urls), "CROSSVENUE_KEY": cluster.key}
    example = [sys.executable, f"{PYTHON}/examples/quoter.py", "C0"]
    # A shell's background job ignores SIGINT, and the quoter would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with subprocess.Popen(example, env=settings, stderr=subprocess.PIPE) as quoter:
        try:
            eventually(lambda: cluster.quotes_around("0.40", "0.60"))
        finally:
            quoter.send_signal(signal.SIGINT)
        assert b"Traceback" not in quoter.communicate()[1]

    command = [f"{PYTHON.parent}/crossvenue", "book", "C0"]
    with subprocess.Popen(command, env=settings, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as book:
        assert book.stdout and book.stderr
        book.stdout.close()
        assert book.stderr.read() == b""
