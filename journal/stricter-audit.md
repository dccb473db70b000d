# An audit as strict as the promises

**Found by** model-run testers who compared each check with its promise. An excuse now comes only from the venues' and the simulator's records.

| Check | It let through | Now | Spoiled records |
|---|---|---|---|
| `not-final` | Any paused order, if some venue was `none` | Only one whose child a `none` venue was asked about, and never had | `EndCheckTest` |
| `late-final` | Any end within 30 s of the last traffic | Counts from the order's own time, cancel or last fill. The old bound stands too. The `wait` policy fails it. | `EndCheckTest`, `BaselineTest` |
| `fill-after-expiry` | Any fill after a cancel or in three seconds of service, and more in a seed with slow clocks | No tolerance where the venue could have refused the fill. Elsewhere each moment needs a cause. `workForMs` counts too. | `ExpiryCheckTest` |
| `final-changed`, `final-total` | Any price or fee | Both are compared, also after corrections and settlements by hand | `MoneyChecksTest` |
| The best price | Anything | `price-passed-over`, which the `one-venue` policy fails | `PriceCheckTest`, `BaselineTest` |
| `StandingStateTest` | Early withdrawal, by slowing the clock | The clock is true. The pace is tested on the orders that stay, and every cancel must have left by the expiry. | |

`BestSplitTest` already had colleagues, up to eight takers, late acknowledgements, and slow and busy venues. It buys only.

## How excuses are known
The venues now record their terms and outages, when they read a cancel, which replies they kept back, and how long each best price stood. The simulator's `FaultRecord` looks at the machines,
and asks no router who leads or whether it is ready. So any router's fault excuses 3 s for every shard, unless the venues show that shard at work.

A real run has no such record, and a crowded machine stalls unseen. Counting from the clock there would fail runs at random, so only time in which the shard served other orders counts, and the best price is not judged.

## What it found
- [A child's end on a venue whose clock differs](bugs/shard-time-behind.md) was late by a link's delay.
- [A cancel that overtook its child](bugs/cancel-overtakes-child.md) was not repeated for seconds.
- [A lost report](bugs/first-query-after-a-slow-spell.md) was first asked about after 8 s.
- A fill was booked at its corrected price, on a venue that lists corrections, after an answer that was older than the fill. That code was [replaced](bugs/d7-price-before-its-fill.md) meanwhile.
- [A waiting share's claim](bugs/waiting-share-hides-size.md) made a later `ioc` order end without that size. The check excuses a venue near its limit, so it seldom showed this.

## Where the first version was wrong
Each of these was traced in a seed before the rule changed.

| It blamed the router when | Because |
|---|---|
| A single contract's fee was lower than a large fill's, or a better price's fee rounded up past the limit | It knew one fee. It now has the usual one and the worst. |
| The desk had taken the size, and other firms had put it back | A feed that lags cannot show that. |
| An earlier order took the size just afterwards | It was that order's. |
| A share waited for a venue at its message limit, and then found a better price | The other shares' prices were right when they were chosen. |
| A slow venue's feed or status was seconds behind | It left out the venue's latency and status lag. |
| Stuck children took turns at a venue that allows 15 queries a second | It left out that limit. |
| A venue's limit fell from 3,000 messages a second to 5 | No cancel could get through. |
| A rebooted replica waited for the third router | It counted that replica as a voter. |

Two more came from seeds 67 and 73 of `BaselineTest`, when a fix to the planner changed their course.

- An order kept a share for a venue where a colleague had to step aside. By the time that it had, another venue was better, so the share went there. The check had blamed the first round for the dearer fills that it made meanwhile.
  It now leaves out what the order filled at least as well after a colleague's child on that book was cancelled.
- An order left a level to an earlier order's child, which was on its way. A later order's child arrived 2 ms ahead of that one, and took the level. The check had counted only what the earlier order got.
  It now also counts what that child missed, as far as the desk took it before the child arrived.

A model-run reviewer replayed both, agreed that the router was right, and found both excuses too wide. The first now needs a colleague within the order's limit, a whole fill, and no dearer child afterwards. The second needs a child that its venue answered in its usual time.

## Still looser than the promise
The price check sees only `ioc` orders, the best level of eight contracts, and venues that the order never tried. On FIX, fees after a correction are not compared.

## Two fresh seeds that failed

Of campaign seeds 8200001 to 8200900 at `36cdf03d`, 898 passed.

| Seed | Violation | What the records show | Now |
|---|---|---|---|
| 8200518 | `repeat-not-recognised`, `orphan` | The simulator lowered the retention to 2 s, and a trader's repeat with no `enterBy` then came for an order that had ended over 3 s before. Such a repeat is a new order. | Traders send no late repeat once the retention is short. `ShortRetention` sends its own, and judges them by their age. |
| 8200585 | `price-passed-over` | A sale at 0.82 had 0.0103 to spare, and five children of 19 or fewer would have kept its limit. | The check was right, and [the router is mended](bugs/level-taken-whole-or-not-at-all.md). |

## Two more

Of campaign seeds 9300001 to 9301200 at `7a802f04`, 1,198 passed. The other two failed `price-passed-over`, each for one order that was left short.

| Seed | What the records show | Now |
|---|---|---|
| 9300573 | The order ended while an earlier order's second child was on its way, and that child failed too. | The check was right, and [the router is mended](bugs/no-wait-for-a-second-try.md). |
| 9300686 | An order of 1,000 ms sent 77 to the cheapest venue, which lost the child. That venue's status lags by 1,500 ms, so until then a lost child and a lost report of its fill look the same. To send the 77 elsewhere might have overfilled. | The check was wrong. Such a child now counts as filled at its own price, so the choice of its venue is still judged, and any other size left unfilled is still a loss. |

## Four in which the router was wrong

| Seeds | Violation | Cause |
|---|---|---|
| 10007866 at `d32b1af9`, 11000595 and 11002230 at `6025e571` | `late-final` | [One stall lengthened the deadlines of later children](bugs/one-stall-lengthens-deadlines.md). |
| 11000110 at `6025e571` | `fill-after-expiry` | [One slow clock gave an inherited order more time](bugs/slow-clock-extends-time-to-work.md). |

## One in which the simulated operator stops too early

Seed 11005270 failed `not-recovered` from `6025e571` to 0.4.0. An operator vouched for a recovery without router 0, and emptied its folder. Another fault then put back a disk from before the vouch.
The router refuses that folder, as it must, and its status says to start it on an empty one. But `Vouch` read that status only for a router that it brought back with its folder, so nobody obeyed.
It now goes on reading it after any vouch, until the traders have left. With that mend alone on 0.4.0, the operator empties the folder at 5.5 s, and the seed passes.
