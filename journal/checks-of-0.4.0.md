# The checks of 0.4.0

All ran on one busy 32-core machine while the last fixes were made, so only the verdicts count. The last change to the product was `ad05c78a`. Each run was made once.

| Check | Commit | Result |
|---|---|---|
| The outside check's "Three", with TLS at the peak, seed 640118 | `ad05c78a` | All 46 promises held, and both audits passed on 169,723 orders |
| Its "Ten", likewise, seed 640117 | `1f92b575` | 44 held and 2 were untested, and both audits passed on 200,542 orders |
| `QuoterThroughFailoverTest` with `-Dpeak=true` | `ad05c78a` | No final refusal, with 8,520 amendments saved |
| The testers' 142 staged cases | `69ac5e5a` | 140 passed. The other two passed at `ad05c78a` as [changed copies](changed-checks.md#changed-copies-of-the-testers-scripts), written again from that page. |
| The README's two commands, on two cores | `a50d66a4` | Passed, in 47 minutes |
| An upgrade from each release, killed on the way | `ad05c78a` | The folders of 0.1.0, 0.2.0 and 0.3.0 opened whole, and reconciled |

Three and Ten had 12 cores for everything. Their faults refused 6,812 and 6,009 orders, and the p99 to done was 99 and 74 s. Their script was new: it imitates a slow disk by freezing its image, and wrong clocks by the fault hook.

## The testers' checker

A model-run checker who wrote no fix ran each of the 26 plans on seeds 61001 to 61026, at commits from `6025e571` to `c25d10c0`. 21 held, and none had an overfill, a child sent twice or a lost order.

| Plan | What broke | Cause |
|---|---|---|
| `five` | One fill 0.27 s after its expiry | A cold start on saturated cores, at a venue that keeps no expiries |
| `two-of-five-3` | One shard refused | The plan kills two of its three replicas |
| `mass-expiry` | Children left a median of 8 s early | [Early withdrawal](bugs/d6-early-withdrawal.md) |
| `flood` | Refusals for 41 s after the flood, and a 503 and a 504 for amendments | [Clients that queue](bugs/f7-floods-of-clients-that-queue.md), and saturated cores |
| `move-archives` | Two children after a vouch | [Open](bugs/children-just-after-an-accepted-loss.md) |

After one plan, `up` took about 100 s to exit. It waited for two process ids that were not its children's, and had probably been used again.

## Seeds

13,000 ran where 20,000 were wanted, and only the last 3,000 on the final code. An earlier 13,600, from 10000001 up, had 11 failures, which led to fixes of the router or of a check.

| Seeds | Commit | Failed |
|---|---|--:|
| 11000001 to 11005000 | `6025e571` | 3 |
| 11005001 to 11007000 | `eaf23333` | 3 |
| 11007001 to 11008000 | `c25d10c0` | 2 |
| 11008001 to 11010000 | `6f6e00fb` | 2 |
| 11010001 to 11013000 | `ad05c78a` | 0 |

| Seed | Check | Verdict |
|---|---|---|
| 11000110 | `fill-after-expiry` | [Fixed](bugs/slow-clock-extends-time-to-work.md) |
| 11000595, 11002230 | `late-final` | [Fixed](bugs/one-stall-lengthens-deadlines.md) |
| 11005715 | `fill-after-expiry` | [Fixed](bugs/expiry-timer-after-slow-clocks.md) |
| 11008460 | `price-passed-over` | [Fixed later](bugs/waiting-order-holds-its-whole-leg.md) |
| 11009365 | `correction-missed` | [Fixed](bugs/corrections-wait-behind-settlements.md) |
| 11007501 | `last-word-undone` | All three clocks were wrong, and the leader's was 282 s slow when it saved the later amendment. That was stored with the slow date, so a held-up one looked newer. That is outside the [assumptions](../docs/promises.md), so [the check now knows them](simulator-draws.md#two-seeds-of-040). |
| 11005270 | `not-recovered` | [The simulated operator stops too early](stricter-audit.md#one-in-which-the-simulated-operator-stops-too-early) |
| 11006460 | `price-passed-over` | Probably the check: a child was stuck past its order's time on a venue whose status lags, and ended `rejected`. Only `lost` is excused. |
| 11007886 | `price-passed-over` | Probably the check: a share waited for an earlier order's child, and then did better elsewhere. That is excused only after a step aside. |

The last four are one model-run tracer's judgement. No check was changed for them, so they still fail.
