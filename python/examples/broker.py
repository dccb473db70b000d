"""Takes one customer from an order to a payout, with a broker's key. Usage: broker.py CONTRACT ACCOUNT"""

import asyncio
import sys

from crossvenue import Client


async def main(contract: str, account: str) -> None:
    async with Client.from_environment() as client:
        bought = await client.finished(await client.submit(contract, "buy", 100, "0.99", account=account))
        print(f"{account} bought {bought.traded}")

        # A close never sells more than this customer holds, whatever the others do.
        close = await client.submit(contract, "sell", 40, "0.01", account=account, reduce_only=True)
        await client.finished(close)
        async for position in client.positions(account=account):
            print(f"{account} holds {position.size} of {position.contract}", flush=True)

        cursor = ""  # A real broker saves it in the transaction that pays the rows.
        paid = False
        while not paid:
            rows, cursor = await client.settlements(cursor)
            for row in rows:
                print(f"pay {row.account} {row.cash:.2f} for {row.size} of {row.contract} on {row.venue}")
                paid |= (row.account, row.contract) == (account, contract)
            await asyncio.sleep(1)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
