# Whose clock decides

## The problem

A leader stamped each entry with its own wall clock, and the ledger judged by that stamp. With the leader's clock a year
off, on virtual machines (`WrongClockTest`):

- an old fee left the checks as soon as a cheaper one was announced, so a child was priced to break its limit;
- `gtd` orders were refused as expired, or outlived their expiry;
- a term's order numbers skipped ahead by a year's worth, for good, and desk revisions carried the wrong time.

`enterBy` needs more than a right time. Its 410 says that no copy will ever enter, which must bind later leaders too.

## Options

None was timed. Reading the chosen clock is one monotonic read and one compare-and-set.

| Option | Verdict |
|---|---|
| A wider margin around a change of fee | Any margin can be exceeded, and it does nothing for expiry. |
| The venue's clock, for fees | Venues' clocks need not agree with ours, and the simulator sets them a day off. |
| Followers' times in Raft's acknowledgements | It puts wall time into replication, which trusts none. A router that holds no shard would still have only its own clock to give to traders. |
| Every entry moves a clock that never goes back | If a majority is ever a year fast, as is a lone router after one bad step, every stamp stands still for a year and every `enterBy` is refused. |
| **Routers exchange readings; entries carry the majority's time; the log's clock moves only for a refusal** | Chosen. |

## The design

Each router asks the others for their wall clocks five times a second, and keeps each as an offset from its own
monotonic clock. A reading is old when it arrives, so it is a lower bound, and the best of the last three is used, [unless the agreed time fits the round trip](bugs/slow-links-set-the-time-back.md). A
shard's time is the highest that a majority of its replicas have reached. The core's `Time.wallMicros` returns that, so
expiry, fees, numbers and revisions were all mended without a change to the ledger, and old entries replay as before. A
new leader waits until it has heard a majority once.

The log's clock is a number in the ledger. To refuse a late submit, the leader logs `AdvanceClock` to one microsecond
past its `enterBy`, and answers once that has committed. The ledger refuses any submit whose `enterBy` is behind its
clock. A submit that is in time logs nothing extra.

Because the clock moves no further than the refused `enterBy`, a majority of fast clocks does no lasting harm to traders
whose own clocks are right. Traders who took the wrong time from the routers, and were then late, do leave it ahead.

## When too few clocks are in reach

At first, with one router of three down, the time was the slower of the other two. So one clock an hour slow, met during a rolling
restart, let a `gtd` order fill after its expiry and a submit enter five minutes past its `enterBy`.

| Option | Verdict |
|---|---|
| Take the faster of the two | A fast clock would then drop an old fee early, and break a limit. |
| Keep the dead router's last reading as a third vote | It may have been wrong, and can never be put right. A router that restarts has lost it. |
| Stop leading until the clocks agree | Nobody would cancel the resting children, so they would outlive their expiry all the same. |
| **Run on from the last agreed time, and pass it to routers that start** | Chosen. |

The true time lies between the latest that a majority have reached and the earliest that a majority have not passed. With all
three clocks heard, both are the median. While the two are within 100 ms the clocks agree, and the offset is kept. Otherwise the
kept offset serves, unless a majority are past it. It is not capped from above, because a reading that was held up looks slow.

A router's own answer used to go by a majority of those in reach, so one that was cut off agreed with itself. It now needs a
majority of all routers, as a shard does.

The audit did not compare fills with expiry. It cannot simply forbid a late fill, since a child rests on while no leader reaches its venue.
So it asks for proof that the shard was working there. On real processes, with one clock an hour slow and another router killed, it
found 10 such fills among 774 orders before the change, and none after.

## When nobody remembers the agreed time

If all routers restart, one stays down and the other two disagree, the slower used to decide. An expired order then rested on, and a late submit entered.

| Option | Verdict |
|---|---|
| Keep the agreed time on disk | It does not say how long the outage was, so it rules out only a clock that is slower than that. |
| Let the faster decide | One fast clock would end every `gtd` order for good, and move the log's clock ahead. |
| Take no orders until the clocks agree | Two clocks 150 ms apart would stop the desk. |
| **Keep both ends, and do only what is right at either** | Chosen. It costs only orders whose times lie between the two. |

Such an order is withdrawn with the reason `clocks-disagree`, and such a submit gets 503. Both can be undone. Fees needed nothing: a child is already
priced for every fee announced after the slower time. Retention counts elapsed time, and exports select by the venues' times.

## Exports

The desk's export found `from` by halving each shard's versions, as if stamps rose with them. After an hour's step back it returned
1 of 12 fills, with status 200. It also searched by our stamps and selected by the venues', which need not be within its 10 minutes.

| Option | Verdict |
|---|---|
| Read all history | Right, but 20 million orders take minutes. |
| Stamps that never go back | See above: one fast step stops them for a year. The venues' times would still differ. |
| Index the highest time so far | One time far in the future spoils every later search, for good. |
| **Keep the latest trade's time for each block of 16,384 versions** | Chosen. It assumes nothing, and a wild time costs one block. |

Each page starts at the next block that has a trade at or after `from`. Orders that an older release stored have no such rows, and
are all read until retention has removed them.

## Left as it is

- The archive does not know the `enterBy` of the orders that it has removed. So once it has removed any, an `enterBy`
  more than half the retention ago is "unknown" and not 410. The other half covers an order that ended before its `enterBy`,
  so one that is further ahead than that is refused.
