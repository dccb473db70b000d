"""The broker's example on three real routers."""

import asyncio
import json
import os
import subprocess
import sys
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from test_quoter import PYTHON, Cluster, cluster  # noqa: F401

from crossvenue import Client, Refused


def test_the_example_takes_a_customer_from_an_order_to_a_payout(cluster: Cluster, tmp_path: Path) -> None:  # noqa: F811
    operators_key = json.loads((tmp_path / "run/cluster.json").read_text())["operatorKey"]
    account = "'=ann;-1"

    async def operate(method: str, path: str, body: dict[str, str]) -> None:
        async with Client(cluster.urls, operators_key) as operator, asyncio.timeout(90):
            async for book in operator.books(["C0"]):
                if book.outside_ask and book.outside_ask.price == Decimal("0.50"):
                    break
            await operator.change(method, path, body)

    cluster.set_book("0.40", "0.50")
    asyncio.run(operate("PUT", "/v1/admin/traders/T0", {"role": "broker"}))
    settings = os.environ | {"CROSSVENUE_URL": ",".join(cluster.urls), "CROSSVENUE_KEY": cluster.key}
    command = [sys.executable, f"{PYTHON}/examples/broker.py", "C0", account]
    with subprocess.Popen(command, env=settings, stdout=subprocess.PIPE, text=True) as example:
        try:
            assert example.stdout
            assert example.stdout.readline() == f"{account} bought 100\n"
            assert example.stdout.readline() == f"{account} holds 60 of C0\n"
            asyncio.run(operate("POST", "/v1/admin/contracts/C0/resolution", {"payout": "1"}))
            assert example.wait(90) == 0
            assert example.stdout.read() == f"pay {account} 60.00 for 60 of C0 on alder\n"
        finally:
            example.kill()


def test_an_account_that_is_none_or_empty_never_stands_for_every_customer(cluster: Cluster) -> None:  # noqa: F811
    async def check() -> None:
        async with Client(cluster.urls, cluster.key) as client:
            unset: Any = None
            for call in (client.cancel_all, client.settlements):
                with pytest.raises(ValueError, match="account cannot be None"):
                    await call(account=unset)
            with pytest.raises(Refused, match="account must have"):
                await anext(client.orders(account=""))

    asyncio.run(check())
