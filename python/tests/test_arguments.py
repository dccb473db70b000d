"""An argument either works every time, or is refused at once by its name."""

import asyncio
import random
from decimal import Decimal
from typing import Any

import pytest
from test_failing_routers import Cluster, play
from test_standing import ShakyDesk

from crossvenue import Client, StandingOrder


@pytest.mark.parametrize(
    ("argument", "value"),
    [
        ("key", "se cret"),
        ("key", "\n"),
        ("key", None),
        ("urls", ["127.0.0.1:1"]),
        ("urls", ["http://127.0.0.1:1", ""]),
        ("patience", float("nan")),
    ],
)
def test_a_client_names_a_bad_setting_and_never_prints_the_key(argument: str, value: object) -> None:
    settings: dict[str, Any] = {"urls": ["http://127.0.0.1:1"], "key": "secret", argument: value}
    with pytest.raises(ValueError, match=argument) as error:
        Client(**settings)
    assert "cret" not in str(error.value)


def test_a_key_may_keep_the_line_end_of_its_file() -> None:
    async def run() -> None:
        async with Cluster(1).client("key\r\n") as client:
            await client.cancel_all()

    asyncio.run(run())


@pytest.mark.parametrize("argument", ["size", "limit", "pay_for_speed", "stop_price", "display_size", "enter_within"])
@pytest.mark.parametrize("value", [float("nan"), "ten", True])
def test_an_order_with_a_bad_number_is_not_sent(argument: str, value: object) -> None:
    cluster = Cluster(1)
    terms: dict[str, Any] = {"size": 1, "limit": "0.5", argument: value}

    async def bot(client: Client) -> None:
        with pytest.raises(ValueError, match=argument):
            await client.submit("A", "buy", **terms)

    play(cluster, bot)
    assert not cluster.orders


def test_every_price_is_sent_as_text() -> None:
    cluster = Cluster(1)

    async def bot(client: Client) -> None:
        await client.submit("A", "buy", 1, Decimal("0.5"), pay_for_speed=Decimal("0.01"))

    play(cluster, bot)
    assert (cluster.last_order["limit"], cluster.last_order["payForSpeed"]) == ("0.5", "0.01")


def test_the_terms_of_a_worked_order_have_the_apis_names() -> None:
    cluster = Cluster(1)

    async def bot(client: Client) -> None:
        await client.submit("A", "sell", 100, "0.4", "gtc", stop_price="0.45", display_size=10, slice_ms=1000)

    play(cluster, bot)
    assert [cluster.last_order[name] for name in ("stopPrice", "displaySize", "sliceMs")] == ["0.45", 10, 1000]


def test_an_order_in_dollars_has_an_amount_and_no_size() -> None:
    cluster = Cluster(1)

    async def bot(client: Client) -> None:
        await client.submit("A", "buy", None, "0.6", amount="20.1")

    play(cluster, bot)
    assert [(terms["amount"], terms["size"]) for terms in cluster.orders.values()] == [("20.1", None)]


def test_a_standing_order_takes_floats_and_leaves_no_old_bid_after_a_bad_number() -> None:
    desk: Any = ShakyDesk(random.Random(1), failing=0)
    bid: Any = StandingOrder(desk, "A", "buy")

    async def quote() -> None:
        await bid.set(10.0, 0.4)
        await bid.set(12.1, 0.3)
        assert (bid.order.size, bid.order.limit) == (Decimal("12.1"), Decimal("0.3"))
        with pytest.raises(ValueError, match="limit"):
            await bid.set(10, None)
        assert bid.order.status != "working"

    asyncio.run(quote())
