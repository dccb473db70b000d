# Fresh seeds during the last fixes of 0.5.0

These runs went on while fixes were landing, so most had a commit of their own. None had the final code.

## The campaign

| Seeds | Commit | Passed | Failed |
|---|---|---|---|
| 72000001 to 72000600 | `59e0d85b` | 598 | 72000581, 72000583 |
| 72000601 to 72001200 | `0a7cf26e` | 598 | 72000662, 72000712 |
| 72001201 to 72001800 | `bc576656` | 598 | 72001337, 72001436 |
| 72001801 to 72003000 | `b4ae77c6` | 1,198 | 72002239, 72002995 |
| 72003001 to 72003600 | `27c68a57` | 600 | |
| From 72003601, stopped for a newer commit | `27c68a57` | 374 | 72003919 |
| 72004201 to 72004500 | `a830fa95` | 300 | |
| 72004501 to 72004800 | `671179dc` | 300 | |
| 72004801 to 72005100 | `298cbab2` | 300 | |
| 72005101 to 72005400 | `0e4e8247` | 300 | |
| 72005401 to 72005700 | `5929def2` | 300 | |

- In 72000581, 72000583 and 72003919, orders stayed paused at a Kalshi venue with 15 reads a second. Each passed once [pages no longer took every query](bugs/pages-took-every-query.md). So did 83000045, whose orders had ended late.
- 72000662 was the check's fault. It read an order 1,762 ms after its end, when the retention had been lowered to 904 ms. The check now allows "unknown order" in just that case.
- In 72000712, a kill missed a child at [a venue with too few sessions](bugs/cancels-wait-for-a-session.md). We did not replay it after that fix.
- In 72001436, the simulated operator's own pending request lifted a kill.
- The other three [failed the price audit](bugs/three-more-prices-passed-over.md).

## With a tight Kalshi venue in every seed

These add `--set venues.birch.protocol=kalshi --set venues.birch.queriesPerSec=15`.

| Seeds | Commit | Passed | Failed |
|---|---|---|---|
| From 72200001, stopped to free the cores | `d48db51f` | 223 | 72200125, 72200195 |
| 72200301 to 72200500 | `80cc0c64` | 199 | 72200458 |

In the first two, [the feeds took the whole limit](bugs/kalshi-reads-crowd-out-queries.md#when-the-feeds-alone-exceed-the-limit).

**72200458 still fails,** with `price-passed-over`. Fourteen queries were waiting for birch, and a shard sends no child to a venue while over a second's queries wait. So a sale went elsewhere.
The audit did not excuse that. The feeds had slowed down after refusals, so birch saw only two to four reads a second and seemed far from its limit. The queries do not get the reads that the feeds leave out. We did not try the seed without that slowing.

## Scenarios

On `3ad7a5d1`, seeds 72100001 to 72100010 all passed the audit in each of `sick-venue`, `price-run`, `price-run` with `orders.workForMs=400`, `busy-shard` and `standing-disconnect`.

## The last campaign

Seeds 73000001 to 73010000 ran on `5929def2`, which lacks only the lease fix `60e5d963`, and 9,994 passed. None of the failures is traced, so each may be the router's fault or the audit's.

| Seed | First violation |
|---|---|
| 73000333 | fill-after-expiry (1): HVF80018QTG1N8GPX37BY2SL-2 at birch filled 5760 ms after its order's end |
| 73003806 | late-final (1): G5FE0018QTG1NA4IV16V8MN5: cancelled with 1050 at t=1893456019718519, 11900 ms after it was due to end |
| 73004725 | price-passed-over (3): H57E0018QTG1NVPKBM4EBV9Z filled 396 of 396 by t=1893456007796777, and passed over some of 278.15 at 0.32 on fir |
| 73006451 | fill-after-expiry (2): Q1BY0018QTG2VV9F9CJKGJO4-16 at fir filled 46 ms after its order's end, which its venue could have prevented |
| 73006614 | not-recovered (1): the operator could not turn a kill switch off |
| 73008279 | not-recovered (1): the operator could not turn a kill switch off |

In 73000333 the child was held up for 6.9 s on its way to the venue, which had answered a cancel with "unknown order".

A first start, as ten JVMs at low priority on a full machine, was stopped after 138 seeds, all of which passed. One JVM with ten threads was far quicker there.
