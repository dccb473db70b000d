"""Times one trader's acknowledgements beside a broker with two million accounts. Usage: customers.py FOLDER STEP...

FOLDER holds a running cluster: crossvenue up --dir FOLDER --scenario scenarios/many-customers.yaml --router-heap 6g
The steps are played in turn, and each prints a line. Every order's time is also left in FOLDER/acks.txt.

  load:N      The broker buys for N accounts, a quarter of them in C0.
  quiet:S     Nothing happens for S seconds.
  resolve:P   C0 gets the payout P, and the step lasts 12 s.
  snapshot    The broker trades on C0's shard until each of its replicas has saved a snapshot.
  kill        The leader of C0's shard is killed.
"""

import asyncio
import gc
import itertools
import json
import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

import aiohttp

FOLDER = Path(sys.argv[1])
CLUSTER = json.loads((FOLDER / "cluster.json").read_text())
URLS = [router["http"] for router in CLUSTER["routers"]]
BROKER, TRADER = CLUSTER["traders"]
RUN = f"{time.time_ns():x}"
IDS = itertools.count()
TRADER_PER_SEC = 400
BROKER_PER_SEC = 3000
FILLING = multiprocessing.Event()  # The trader rests while the broker sends all that it can, which is a flood.


def session(key):
    return aiohttp.ClientSession(headers={"Authorization": f"Bearer {key}"}, connector=aiohttp.TCPConnector(limit=0))


def buy(contract, **more):
    order = {"clientOrderId": f"{RUN}-{next(IDS)}", "contract": f"C{contract}", "side": "buy", "size": 1}
    return order | {"limit": "0.9999", "timeInForce": "ioc"} | more


async def paced(per_sec, send, over):
    """Starts each send when it is due, whether or not earlier ones have been answered."""
    began, sending = time.time(), set()
    for n in itertools.takewhile(lambda _: not over(), itertools.count()):
        due = began + n / per_sec
        await asyncio.sleep(due - time.time())
        task = asyncio.create_task(send(n, due))
        sending.add(task)
        task.add_done_callback(sending.discard)
    await asyncio.gather(*sending)


async def time_trader(over, results):
    rows = []
    async with session(TRADER["key"]) as http:

        async def send(n, due):
            if FILLING.is_set():
                return
            order, late = buy(300 + n % 30), time.time() - due
            for attempt in range(n // 30, n // 30 + 100):
                try:
                    async with http.post(URLS[attempt % 3] + "/v1/orders", json=order) as answer:
                        await answer.read()
                        if answer.ok:
                            break
                        if answer.status == 410:
                            order = buy(300 + n % 30)
                except aiohttp.ClientError:
                    continue
                await asyncio.sleep(0.01)
            rows.append((due, (time.time() - due) * 1e3, late * 1e3))

        await paced(TRADER_PER_SEC, send, over.is_set)
    results.put(sorted(rows))


def trader(over, results):
    gc.disable()
    asyncio.run(time_trader(over, results))


async def submit(http, n, orders):
    """Repeats what is refused for lack of room."""
    while orders:
        async with http.post(URLS[n % 3] + "/v1/batch", json={"submit": orders}) as answer:
            body = await answer.json(content_type=None)
        outcomes = body["submit"] if answer.ok else [body] * len(orders)
        for order, outcome in zip(orders, outcomes):
            if outcome["status"] == 410:
                order["clientOrderId"] += "+"
            if 400 <= outcome["status"] < 500 and outcome["status"] not in (410, 429):
                raise RuntimeError(f"refused: {outcome}")
        orders = [order for order, outcome in zip(orders, outcomes) if outcome["status"] >= 400]
        await asyncio.sleep(0.1 if orders else 0)


async def flat_out(http, batches):
    async def sender(n):
        for orders in batches:
            await submit(http, n, orders)

    await asyncio.gather(*map(sender, range(4)))


def load_part(firsts):
    def orders(first):
        return [buy(n % 4 and 1 + n % 299, account=f"a{n}", clientOrderId=f"a{n}") for n in range(first, first + 100)]

    async def send():
        async with session(BROKER["key"]) as http:
            await flat_out(http, map(orders, firsts))

    asyncio.run(send())


async def load(operator, broker, accounts):
    await operator.put(f"{URLS[0]}/v1/admin/traders/{BROKER['name']}", json={"role": "broker"}, raise_for_status=True)
    FILLING.set()
    with multiprocessing.get_context("spawn").Pool(3) as pool:
        pool.map(load_part, [range(100 * part, int(accounts), 300) for part in range(3)])
    FILLING.clear()
    await asyncio.sleep(1)


async def quiet(operator, broker, seconds):
    await asyncio.sleep(float(seconds))


async def resolve(operator, broker, payout):
    await operator.post(URLS[0] + "/v1/admin/contracts/C0/resolution", json={"payout": payout}, raise_for_status=True)
    await asyncio.sleep(12)


async def shard_of(operator, contract):
    async with operator.get(f"{URLS[0]}/v1/contracts/C{contract}") as answer:
        return (await answer.json())["shard"]


async def snapshot(operator, broker, _):
    shard = await shard_of(operator, 0)
    contracts = [c for c in range(1, 300) if await shard_of(operator, c) == shard]
    folders = [Path(router["dataDir"]) / f"shard-{shard}" / "raft" for router in CLUSTER["routers"]]

    def saved():
        return [(folder / "snapshot").stat().st_mtime for folder in folders]

    def orders(n, count):
        held = (a for a in itertools.count(n * 1000 % 1_000_000) if a % 4 and 1 + a % 299 in contracts)
        return [buy(1 + a % 299, account=f"a{a}") for a in itertools.islice(held, count)]

    def far(_):
        return all(len(list(folder.glob("*.log"))) < 8 for folder in folders)

    FILLING.set()
    await flat_out(broker, (orders(n, 100) for n in itertools.takewhile(far, itertools.count())))
    FILLING.clear()
    await asyncio.sleep(1)
    before, began = saved(), time.time()
    await paced(
        BROKER_PER_SEC / 10,
        lambda n, _: submit(broker, n, orders(n, 10)),
        lambda: all(map(float.__gt__, saved(), before)),
    )
    await asyncio.sleep(2)
    print("snapshots of", (folders[0] / "snapshot").stat().st_size >> 20, "MiB saved at", *map(clock, saved()))
    return began


async def kill(operator, broker, _):
    async with operator.get(URLS[0] + "/v1/status") as answer:
        leader = (await answer.json())["shards"][await shard_of(operator, 0)]["leader"]
    os.kill(CLUSTER["routers"][leader]["pid"], signal.SIGKILL)
    await asyncio.sleep(3)


def clock(at):
    return time.strftime("%M:%S", time.gmtime(at)) + f"{at % 1:.2f}"[1:]


async def play(steps):
    spans = []
    async with session(CLUSTER["operatorKey"]) as operator, session(BROKER["key"]) as broker:
        for step in steps:
            name, _, value = step.partition(":")
            began = time.time()
            action = {each.__name__: each for each in (load, quiet, resolve, snapshot, kill)}[name]
            spans.append((step, await action(operator, broker, value) or began, time.time()))
    return spans


def main():
    over, results = multiprocessing.Event(), multiprocessing.Queue()
    timing = multiprocessing.get_context("fork").Process(target=trader, args=(over, results), daemon=True)
    timing.start()
    spans = asyncio.run(play(sys.argv[2:]))
    over.set()
    rows = results.get()
    (FOLDER / "acks.txt").write_text("".join(f"{clock(due)} {ms:.1f} {late:.1f}\n" for due, ms, late in rows))
    for step, began, ended in spans:
        times = sorted((ms, due) for due, ms, _ in rows if began <= due < ended)
        print(
            f"{step} from {clock(began)} for {ended - began:.0f} s: {len(times)} orders,",
            f"p99 {times[len(times) * 99 // 100][0]:.1f} ms, slowest {times[-1][0]:.0f} at {clock(times[-1][1])},",
            f"{sum(ms >= 50 for ms, _ in times)} over 50",
        )


if __name__ == "__main__":
    main()
