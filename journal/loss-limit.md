# The limit on daily loss

This is the design of 0.7.0. [Most of it has been replaced](loss-by-leaders.md).

## The problem
With `orderValue` at $600 and `position` at 1,000, a trader lost $2,400 in 20 round trips. Every limit bound one order or one position, and none a day.

A loss is a sum over all shards at changing marks, so no one ledger can check it, and no order should wait for it.

## Options
Only the chosen ones were built, except where the table says so.

| Question | Chosen | Not chosen |
|---|---|---|
| Who adds it up? | Each router, once a second, by an ordinary read of each shard | Shard 0's leader alone. Its successor would know nothing of a shard that is away, and the loss would look smaller. Shard 0's replicas alone, which was built first, and left nobody to watch once they were lost. Shares of the limit for each shard, which refuse a hedged trader. |
| Where is a breach kept? | In the trader's row of the desk. Every ledger then refuses and cancels by it, with a kill switch's sweep. It [travels like a kill](bugs/breach-needed-shard-0.md), so it needs no shard 0. | In each shard's own state, which would work without shard 0, but needs a second way to spread and to lift it |
| What else is saved? | Only each shard's profit at the day's start | The running loss. Each revision of the desk has every open order looked at again. |
| A shard is away | Its newest reading that any router has, [on disk too](bugs/restarts-forget-an-absent-shards-loss.md) | Each router's own memory, which was built first |
| Several routers find the same thing | A step names the count that it replaces, so the second is refused | `IfStillAt`, which a desk that saves results every second could starve |
| No mark | The last that this replica saw, and else the prices that a leader last logged | Leaving the position out, as a read of positions does. A loss would vanish with its market's bids. |
| A trader's first limit, in the middle of a day | Every trader's opening figures are read and saved once a day, except on the cluster's first. Positions keep no times of trades from which to work them out later. | Counting from when the limit is set, which was built first. It saved a revision a day, but an operator who set a limit because of a bad morning found that morning left out. |

No edit of a trader changes its count. An operator's edit is guarded only against other operators' edits, so it could otherwise have put back the count from before a breach.

A new limit or a lifted breach is read at once, and not at the next second. Otherwise the fills of that second would be part of the opening figures.

## What failed
- Reads through the router's front that follows no desk were never answered, so nothing was counted. The watch uses the front that does.
- The first day was recognised by when a shard's log began. That time is kept for the venues' lists, and did not work. The desk's first revision does.

## Not measured
The cost with very many limited traders. Each watching router decodes all their positions once a second on a worker, and the day's start saves one revision with a row for each trader.

## Under the campaign's faults
One seed in ten draws a limit of $20, $150 or $500. `LossCheck` judges it once the traders have left, and then lifts the breaches so that later stories can trade.
All 120 ordinary seeds from 722001 passed, and six of them ended with a breach. With $50 set on every seed, so did the 60 from 721001, with 264 breaches.

A bug was planted for each of its checks, at $50 on six of those seeds:

| Planted | Found |
|---|---|
| A breach needs three times the limit | `breach-missed` on 1 seed. |
| Half the limit is enough | `breach-invented` on all 6 |
| The ledger takes new orders during a breach | `breach-ignored` on all 6 |

The check is weak in two ways. It sees a missed breach only if the loss lasts to the end, and it believes the sum that a breach records, since it has no marks for that moment.

**The audit has one new excuse.** Seed 730115 once failed at $20 with `price-passed-over`, for an `ioc` order that was cancelled 4 ms after it was acknowledged, just as its trader breached.
The price check now excuses the size that was cut off an order that ended with the reason `loss-limit`. [At first](changed-checks-of-0.7.0.md) it left the whole order out. `breach-invented` demands that its trader had a breach.

## On real processes
On three routers and two shards, a fall in the market breached a limit of $200. The trader's bid and opening stop were cancelled, and its closing stop stayed. The breach outlasted a restart of all routers, and `admin unkill trader` lifted it.
That command answered only "No kill switch is on." It now says that the breach is lifted, that the trader may lose the whole limit again, and how to allow less.
