# One cycle, and a majority that is sent to first

## The problem
Much of a router's cost is for turns and entries, and not for orders. At the desk's peak the log's threads took 761 of 5,484 µs a parent, and a follower spent under a fifth of its thread on applying commands.
Under load [every thread napped](batching.md) for 0.4 ms after each turn, also the three whose turns a commit waits for. Longer naps would have saved more, and lengthened each commit several times over.

## The cycle
The prototype (`8e09542e`) changed its switches every 1.5 s within one run: `order-path` on three shards at 3,600 orders a second, with each wait at its full length. The eleven cores were crowded, with a load of about 60 on 32,
so the times rank the designs and no more. Each figure is the median of five windows. CPU is for the shards', fronts', feeds' and logs' threads.

| Design | µs a parent | To done, p50 / p99 ms |
|---|--:|--:|
| Entries 2 ms apart, and naps of 0.4 ms everywhere | 1,173 | 20 / 97 |
| **A cycle of 3 ms with three turns, and no rest while a commit is under way** | 1,093 | 19 / 64 |
| The same, but the leader rests during commits too | 1,043 | 32 / 140 |
| One turn for the leader and the feeds, and two for the fronts | 996 | 19 / 82 |
| One turn for all, aligned by the machine's clock | 1,044 | 19 / 53 |

We kept the second, although two others are cheaper. A resting thread cannot see a cancel, so one turn in a cycle would hold each cancel up to 3 ms at each thread, and would plan on books that much older.
The aligned cycle also needs routers to agree on the time and the cycle's length. The chosen one needs no clock but its own. A cancel skips the cycle, and still waits up to 1 ms at a front and 1 ms at the leader.
A link of its own that wakes the leader for a cancel would allow the fourth design, and was not built.

Runs at 7,000 and 20,000 a second overloaded their machines, where no thread rests, and showed nothing. One at 12,000 did not end in time.

## Fewer entries and syncs at the peak
The peak has no cycle, since a child must not wait. Three other things can:

- **An order's end** waits up to 1.7 ms at that rate, to share the next child's entry.
- **The follower that a commit does not need** gets its entries every 3 ms, with one wake-up and one sync. Whichever answers first becomes the needed one, and both are needed while the leader's disk lags.
- **News of a commit** goes alone at most every 3 ms, and otherwise with the next entry.

| `desk-peak`, µs a parent | A busy host | A quieter one, with [a second thread](second-thread.md) |
|---|--:|--:|
| None of them | 3,409 | 4,665 |
| Ends wait 2 ms, and other news 10 | 3,176 | |
| The spare follower gathers | 3,267 | |
| News of commits gathers | 3,228 | |
| All three | 3,165 | 3,915 |

The busy host batched by queueing, so its single gains are no larger than its noise. On the quieter one, the three together saved 16%. The median to an acknowledgement stayed at 2.6 ms, and that to done went from 20.0 to 20.9 ms.
The final code still holds other news for 3 ms. If the needed follower stalls, one commit waits up to 3 ms longer than it did.

## What went wrong
- A fixed gap also delayed a lone order's news on an idle desk. The first hundred messages after a quiet time now leave at once.
- With a snapshot every 20 entries, a gathering follower's streams stopped for 100 ms, since the leader keeps only a tenth of those entries. Gathering is now bounded in entries too.
- A trader's next order now shares an entry with the end of its last, and a busy front held back nothing from such a batch. It sent twice the messages, until it learned to hold the new orders alone.

## Beside 0.4.0
`aeafb090` has much other new work too, such as positions and the audit trail. Each cell is one audited run on eleven cores, while other work kept the machine's load between 30 and 80. **They show no saving of CPU in the whole router.**

| | 0.4.0 | `aeafb090` |
|---|--:|--:|
| `desk-peak` without its burst: routers' µs a parent; the shards'; the logs' | 4,790; 2,219; 701 | 4,752; 2,045; 544 |
| Its p50 / p99 to a venue, and p99 to done, ms | 1.8 / 24, 121 | 2.3 / 8.6, 82 |
| `order-path`, 6,000 a second: routers' µs a parent; the shards' | 830; 346 | 952; 432 |
| Its p50 / p99 to done, ms | 31 / 152 | 20 / 109 |
| `failover`: ms without an acknowledgement; without a child | 245; 268 | 292; 409 |

On such a machine a commit outlasts the cycle, so a leader always awaits one and never rests, where it used to nap. That may be why the shards cost more at 6,000. A short rest during commits [saved nothing](second-thread.md#measured).

## Longer cycles, tried again in 0.7.0
A busy thread might have been given a longer cycle than 3 ms. So one run changed the cycle every 5 s: `order-path` on three shards at 5,000 orders a second, on 12 crowded Xeon cores.
These are the five windows in a row in which nothing queued. CPU is in µs an order, for three routers.

| Cycle, ms; turns in it | Shards' threads | Logs' | API's | To done, p50 ms |
|---|--:|--:|--:|--:|
| 3; 3 | 619 | 94 | 307 | 19 |
| 5; 5, twice | 572; 584 | 70; 68 | 306; 305 | 22; 38 |
| 5; 3 | 575 | 64 | 287 | 31 |
| 8; 3 | 583 | 56 | 284 | 42 |

At most 7% of the routers' CPU was saved, and the median rose by far more than the cycle did. Most of the cost is now work for each order. A full thread also lengthens its own turns: at `desk-peak`, one made only 370 entries a second.
So the cycle stays, and a busy leader [commits between its tasks](commits-between-tasks.md) instead.
