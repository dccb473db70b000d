# A second thread for a leader

## The problem
One thread does all of a leader's work, so it limits a shard. Under a flood its time went as follows:

| Work | Share |
|---|--:|
| Admitting and planning, with the first application of each command | 21% |
| Judging reports | 12% |
| Venues' sockets and FIX | About 18% |
| The committed ledger | 8% |
| Fronts' links | About 6% |
| Shedding orders | 7% |
| Raft, encoding entries, and looking keys up in the archive | About 10% |

## Options
| Option | Verdict |
|---|---|
| Split between the two ledgers | Not built. The leader's handlers read the committed ledger and the archive throughout, and the simulator finds no data races. It would move about a tenth more than the next. |
| Move the feeds, the venues' sessions and the fronts' links | Built as `c63767d0`, and reverted. Only immutable messages cross. |
| Move only the sockets, under the adapters | Not built. It keeps every rule, and would move about a tenth. |

## Measured
One shard was offered 10,000 orders a second on twelve cores, one run each, side by side on one busy machine. Both refused many, and both audits were clean.

| | The leader's thread, µs for each parent served | Refused | To done, p50 / p99 ms |
|---|--:|--:|--:|
| One thread | 299 to 319 | 274,064 | 84 / 177 |
| Two | 214 to 224, and 92 on the second threads | 195,894 | 61 / 130 |

At the desk's peak the three routers' second threads took 655 µs a parent, and the leader's first still took 1,010 to 1,170. That run had no partner on an equally quiet host, so the net cost is not known.

## Why it is not in the product
It takes about 30% off the leader's thread, so it is worth finishing. Two things are missing, and safety rests on both:

- `VenueConnection.fence` is a question that the planner asks the adapter while it plans. Across threads, the adapter would have to publish its fences ahead.
- `MeteredNetwork` bounds the time that reports take of a turn, and stops reading when the leader is behind. The prototype's mailbox has no bound, and `ReportBacklog` does not see it.
