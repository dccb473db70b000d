# Counts guard the speed

## The problem

The fixes of 0.6.0 took an order from 2.1 children to 3.0, and nobody noticed until the release was timed. No test could have, since
timings on a shared machine vary by more than that. The simulator is exact, so `OrderCostsTest` counts there instead.

## What is counted

| For each acknowledged order | From |
|---|---|
| Plans | `RoutingEvent.ORDER_PLANNED`, which existed |
| Children; venue messages, which are children, cancels and queries | The audit, from the venues' records |
| Commands | `RouterEvent.COMMAND_COMMITTED`, which the leader now counts. The ledger's version was free, but it counts changes of orders. |
| Bytes allocated | The JVM's count for the simulator's one thread, added up over the routers' turns only |

The bytes are those of all three routers, with their start, their feeds, and their simulated disks and sockets. They leave out Netty, RocksDB, HTTP and FIX from traders.
So they are several times the 77 to 96 KB that a real leader's thread allocates.

The JIT removes allocations by escape analysis, and when it does so depends on the machine. Turning that off for all the lab's tests would slow them,
so each run has a JVM of its own, with that and two smaller optimisations off.

## How much the counts vary

`desk-peak` runs for 15 s with its burst. `hot-shard` runs for 6 s, of which 5 are its rush. These runs were on 0.6.0's routing.

| `desk-peak` | Plans | Children | Messages | Commands | KB |
|---|--:|--:|--:|--:|--:|
| Seed 1 | 5.41 | 2.85 | 3.81 | 9.94 | 526 |
| The same on JDK 25 | 5.41 | 2.85 | 3.81 | 9.94 | 528 |
| The same market and orders, in three other worlds | 4.72 to 5.21 | 2.83 to 2.94 | 3.79 to 3.92 | 9.84 to 10.12 | 512 to 526 |
| Seeds 2 to 4 | 5.56 to 6.36 | 3.01 to 3.49 | 4.03 to 4.70 | 10.44 to 11.72 | 545 to 587 |

| `hot-shard` | Plans | Children | Messages | Commands | KB |
|---|--:|--:|--:|--:|--:|
| Seed 1 | 5.49 | 2.29 | 2.92 | 7.12 | 347 |
| The same on JDK 25 | 5.49 | 2.29 | 2.92 | 7.12 | 348 |
| The same market and orders, in three other worlds | 5.00 to 5.42 | 2.24 to 2.33 | 2.86 to 2.98 | 6.83 to 7.08 | 337 to 346 |
| Seeds 2 to 4 | 4.52 to 5.42 | 1.82 to 2.22 | 2.34 to 2.82 | 6.08 to 6.87 | 306 to 307 |

A world's seed draws the delays of the network, the disks and the threads. Nearly any change to the router shifts those draws. The market, the orders and
the venues' faults have streams of their own, which follow from the scenario's seed alone.

## The margin

The first plan was a margin that covers any seed. That cannot work: the scenario's seed moves the children by over 20%, and the test must catch 10%.
The likely reason is that the seed sets the prices of the few contracts that take most orders. Averaging that away would take some 25 seeds, at over three minutes each.

So the scenario's seed is fixed, and the margin covers the world's. Each budget is about 6% above the mean of the four worlds, and 15% for plans.
10% more children than in the cheapest of them would be 3.11 and 2.46, against budgets of 3.05 and 2.42.
A change to how the market or the orders are drawn makes another market, and the budgets must then be measured again.

The first runs left the feeds at their full rate while the last resting orders ran out, for up to 20 s. They were stopped after 200 s. The feeds now slow down when the orders end.

## The draws move the counts more than was thought

With [the rules for crowds](sure-size-in-crowds.md), the rush's budgets were set 6% above one world's counts. `f835bfb9` then changed only how replicas recover, and the test failed: the rush went from 1.80 children to 1.99, and `desk-peak` from 2.97 to 2.79.
Its parent, `cf77a8e5`, still has the earlier counts. So other draws alone can move a count by 10%, and an earlier rise of 4.5% needs no other cause.
The rush's budgets are now 6% above the dearer world, so they catch a rise of 10% only in that one. The mean of several worlds would be a sharper guard.

## The mean of small worlds

We tried the mean of four seeds, each with 4 s of `desk-peak` or 2 s of the rush. It was not kept. An order was then charged 649 and 359 KB, against 373 and 208, probably because a router's start is shared among fewer orders.
That would hide a rise in an order's own bytes. Counting from the first order on might mend it, and was not tried.
