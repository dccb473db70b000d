"""Each case shows an open bug, on a cluster of its own."""

import asyncio
import sys
import time
from collections import Counter

import crossvenue

from market import expect
from trial import TWO_VENUES, Script, Trial, contract_of_each_shard, main
from web import Json


# The kit's own wants every router to hold the first shard.
def url(router):
    return f"http://127.0.0.1:{router.http.port}"


def holders(trial, shard, roles=("leader", "follower")):
    return [
        r
        for r in trial.cluster.routers
        if any(s["shard"] == shard and s["role"] in roles for s in r.status().get("shards", []))
    ]


def python_trades_on_while_another_shard_is_down(trial: Trial) -> str:
    """Two routers of five freeze, which stops shard 1. A bot trades only on shard 0. In the control it knows only the live routers."""
    trial.contract = contract_of_each_shard(trial)[0]
    zero, key = holders(trial, 0), trial.cluster.keys[trial.traders[0]]
    frozen = sorted(holders(trial, 1), key=lambda r: r in zero)[:2]
    expect(sum(r in zero for r in frozen) < 2, "the shards share their routers, so nothing can be staged")
    trial.show("alder", asks=[("0.40", 10000)])
    outcomes, cancels = Counter(), []

    async def buy(client):
        try:
            await client.submit(trial.contract, "buy", 10, "0.55")
            outcomes["saved"] += 1
        except crossvenue.CrossvenueError as error:
            outcomes[error.code] += 1

    async def cancel(client, order):
        began = time.monotonic()
        await client.cancel(order.id)
        cancels.append(time.monotonic() - began)

    async def bot():
        async with crossvenue.Client(
            [url(r) for r in trial.cluster.routers if not (trial.control and r in frozen)], key
        ) as client:
            bids = [await client.submit(trial.contract, "buy", 10, "0.20", "gtc") for _ in range(30)]
            for router in frozen:
                router.process.pause()
            await asyncio.sleep(15)
            calls = []
            for bid in bids:
                calls += map(asyncio.create_task, (buy(client), cancel(client, bid)))
                await asyncio.sleep(0.7)
            await asyncio.gather(*calls)

    asyncio.run(bot())
    figure = f"from 15 s after the fault, submits on the sound shard: {dict(outcomes)}; {sum(t > 5 for t in cancels)} of 30 cancels took over 5 s, the longest {max(cancels):.1f} s"
    expect(outcomes["saved"] == 30 and max(cancels) < 5, figure)
    return figure


CASES: dict[Script, Json] = {
    python_trades_on_while_another_shard_is_down: TWO_VENUES | {"cluster": {"routers": 5, "replicas": 3, "shards": 2}},
}
if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--frugal", "--router-heap", "512m")))
