# Children's deadlines by one backoff rule

**The problem.** A child for a `deadline` venue carries a last time of entry. Too short, and it is abandoned or refused. Too long, and a lost child holds its size until then.
0.4.0 set it from the p99 of commits and the p90 of trips. Those were sorted at every 32nd sample, so [a slow log was learned late](bugs/slow-log-is-learned-late.md).
[One stall set them for hundreds of children](bugs/one-stall-lengthens-deadlines.md), so a second mechanism discounted stalls, and a third [dropped old trips](bugs/d10-slower-deadline-venue.md). Two stalls still counted in full.

| Option | Outcome |
|---|---|
| Double when a child misses its deadline, and halve when children need far less | Not built as it stands. A lost child looks like a miss, so a venue that loses children would drive the allowance up for nothing. And from 10 to 350 ms takes six doublings, each a failed round. |
| The same, on measured delays in place of misses | Kept. A lost child's measure is the trip of its first query. |
| A floor from the medians | Not built. After two stalls of 32 children each, half of the samples in `LateChildrenTest` are slow, so the median would keep the stalls. |
| Cover the whole delay at the second long one in a row, if it began after the first had ended | Kept. With this line removed, four cases in `LateChildrenTest` fail. |

`Allowance` is that rule, and each gateway has three: for commits, for children's trips, and for all trips. The last replaces the detector that dropped old trips, which routing still needs for far venues.
It now takes two trips that exceed the allowance, where it took three that were a quarter over the p90. So a small change is left to the quantiles.

**Costs.** Each `deadline` venue learns of a slow log by itself, in two commits. Two stalls with no quick reply between them still look like a slow venue, until eight children have been quick.

**Tests.** `LateChildrenTest`, of which two cases were expected to fail in 0.4.0. `OneChildsTroubleTest.aDeadlineVenueThatTurnsSlowIsLearnedAgain` now allows two refused children, and not three.
