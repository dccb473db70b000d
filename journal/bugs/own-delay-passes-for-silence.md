# A leader's own delay passes for a venue's silence

This bug is open. It trades nothing wrongly, and 0.6.0 has it too.

**How it showed.** We were tracing [a staged case](../checks-of-0.7.0.md#the-staged-cases), and sent its batch to a venue with no fault: 80 `ioc` buys of 10 with `workForMs` 0, against 800 on offer. Ten of them ended at once as `venue-unavailable`, with no child.

**Cause.** `VenueHealth.silent` holds once 20 messages have had no reply for 100 ms and two round trips. It counts from the sending of the first, until the shard's thread reads a reply. So time that a message or its reply spends inside the router counts against the venue.
In one run the venue's record has its first child filled at 115 ms, and the router passed that venue over from 261 to 404 ms. We did not measure where the reply waited.
An order that may wait does so until a reply is read. One with `workForMs` 0 has only one round, so it goes without that venue.

**How to see it.** Start three routers with `crossvenue up` on busy cores, and send that batch at once. Here two clusters shared four cores, one of each release. The table counts orders that got no child, and only the first run kept their reasons.

| Release | First batches after a start with such orders | Second and third batches with such orders | Most orders in a batch |
|---|--:|--:|--:|
| 0.6.0 | 1 of 15 | 3 of 20 | 44 |
| `1a0035f7` | 6 of 15 | 2 of 20 | 27 |

The rule is the same in both. The runs are too few to show whether 0.7.0 meets it more often.

**Why it is not fixed.** It was found after the last timings, and the rule decides where orders go under load. A fix would measure the silence on the session's thread, from the write to the read. That has not been tried.
