# Reaching past a leg

## The problem
We followed the critical path of the slowest 2% of one real run of `desk-peak`, whose p99 was 86 ms. These are the mean milliseconds for the orders between the 98th percentile and the 99.5th.

| Part | ms |
|---|--:|
| Until the first child on the path left | 6 |
| Its trip | 15 |
| Later trips, nearly all after a miss or a short fill | 32 |
| Trips with a late or lost reply | 9 |
| Between trips: commits, doubts, colleagues, and lost children's deadlines | 14 |
| From the last answer to the trader | 7 |

Most misses are on the busiest contracts and the two far venues, whose prices have moved by the time that a child arrives. Children that were lost or held up on their way were in 23 of the slowest 143 orders. On the farthest venue, proving that takes about 80 ms.

## The options
These are four simulated seeds with the full feed. One seed's p99 varies by about 2 ms from one build to the next, so the gain is only just visible.

| Option | p99, ms | Verdict |
|---|--:|---|
| As it was | 75 | |
| A child's price reaches the levels behind its leg that are cheaper than anything left elsewhere | 73 | Kept, for far venues. |
| That, and no wait for a doubt whose fallback is on the same venue | 73 | Committed and reverted. Doubts are under 5% of the simulated tail. |
| Skip a far venue's best level once nearer feeds show that the price has moved | | Not built. Where the guess is wrong, the order pays to save time. |
| Shorter deadlines for children | | Not built. By our estimate, an order whose child is lost there would still take 80 ms. |

The gain is small because six venues' prices lie closer together than one venue's levels, so the next best size is usually elsewhere.
