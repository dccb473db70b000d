"""Quotes both sides of one contract, a cent outside other firms' best prices. Usage: quoter.py CONTRACT"""

import asyncio
import sys
from contextlib import suppress
from decimal import Decimal

from crossvenue import Client, CrossvenueError, Level, StandingOrder

SIZE = 100
EDGE = Decimal("0.01")


async def peg(order: StandingOrder, best: Level | None, edge: Decimal) -> None:
    try:
        if best and 0 < best.price + edge < 1:
            await order.set(SIZE, best.price + edge)
        else:
            await order.withdraw()
    except CrossvenueError as error:
        print(error, file=sys.stderr)  # The next book brings another try.


async def main(contract: str) -> None:
    async with Client.from_environment() as client, client.lease(f"quoter-{contract}", ttl=5) as lease:
        await client.cancel_all(contract=contract)  # An earlier run's quotes may still be there.
        bid = StandingOrder(client, contract, "buy", lease=lease, post_only=True)
        ask = StandingOrder(client, contract, "sell", lease=lease, post_only=True)
        async for book in client.books([contract]):
            await asyncio.gather(peg(bid, book.outside_bid, -EDGE), peg(ask, book.outside_ask, EDGE))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with suppress(KeyboardInterrupt):  # The quotes go when the lease lapses.
        asyncio.run(main(sys.argv[1]))
