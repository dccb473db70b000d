"""Each case shows an open bug, on a cluster of its own."""

import asyncio
import logging
import sys

import crossvenue

from market import expect
from trial import TWO_VENUES, Script, Trial, main
from web import Json


def python_lease_outlasts_two_silent_followers(trial: Trial) -> str:
    """Eight leases of 15 s, begun an eighth of a second apart, have a bid each. Two followers of five freeze. The control's leases are of 14 s."""
    logging.disable(logging.WARNING)
    leader = trial.cluster.leader()
    followers, key = trial.cluster.followers(leader), trial.cluster.keys[trial.traders[0]]
    urls = [f"http://127.0.0.1:{router.http.port}" for router in (*followers, leader)]
    ttl = 14 if trial.control else 15

    async def quote(client, number):
        await asyncio.sleep(number / 8)
        async with client.lease(f"lease-{number}", ttl) as lease:
            order = await client.submit(trial.contract, "buy", 100, "0.30", "gtc", lease=lease)
            await asyncio.sleep(28)
            now = leader.http.call("GET", f"/v1/orders/{order.id}", key=key).body
            return now["status"], now.get("reason")

    async def bot():
        async with crossvenue.Client(urls, key) as client:
            quotes = asyncio.gather(*(quote(client, number) for number in range(8)))
            await asyncio.sleep(6)
            for router in followers[:2]:
                router.process.pause()
            return await quotes

    states = asyncio.run(bot())
    lapsed = sum(reason == "lease" for _, reason in states)
    figure = f"{lapsed} of 8 leases of {ttl} s lapsed under a live bot; same leader: {leader.role() == 'leader'}"
    expect(not lapsed, figure)
    return figure


CASES: dict[Script, Json] = {
    python_lease_outlasts_two_silent_followers: TWO_VENUES | {"cluster": {"routers": 5, "replicas": 5, "shards": 1}},
}
if __name__ == "__main__":
    sys.exit(main(__doc__, CASES, ("--frugal", "--router-heap", "512m")))
