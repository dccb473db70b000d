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

Each router sends its wall clock to the others five times a second. The receiver keeps it as an offset from its own
monotonic clock. A reading is old when it arrives, so it is a lower bound, and the best of the last three is used. A
shard's time is the highest that a majority of its replicas have reached. The core's `Time.wallMicros` returns that, so
expiry, fees, numbers and revisions were all mended without a change to the ledger, and old entries replay as before. A
new leader waits until it has heard a majority once.

The log's clock is a number in the ledger. To refuse a late submit, the leader logs `AdvanceClock` to one microsecond
past its `enterBy`, and answers once that has committed. The ledger refuses any submit whose `enterBy` is behind its
clock. A submit that is in time logs nothing extra.

Because the clock moves no further than the refused `enterBy`, a majority of fast clocks does no lasting harm to traders
whose own clocks are right. Traders who took the wrong time from the routers, and were then late, do leave it ahead.

## Left as it is

- A dead router's clock does not count. With one of three down, the time is the slower of the other two: a fast clock
  still decides nothing, and a slow one makes expiry late. Keeping the dead router's last reading was rejected, since it
  may have been wrong and can never be put right.
- The archive does not know the `enterBy` of the orders that it has removed. So once it has removed any, an `enterBy`
  more than half the retention ago is "unknown" and not 410. The other half covers an order that ended before its `enterBy`.
