# What is open

The ids are those of the list of bugs at `bc7b539a8`. [Known issues](../docs/known-issues.md) has a row for each bug that users can meet, and names its marked test.

## Rank 1: what is left of it

| Bug | What is left | Marked test |
|---|---|---|
| Stops | Seed 494 at `ee8443a42`: [a stop triggered on the desk's own children, which an operator had wrongly settled by hand](bugs/stop-triggers-on-a-settled-child.md). It passes now only because the draws have shifted, so any change can bring it back in CI. | Yes |
| Daily loss | A booking beside an empty side counts from the last mark, and can invent a breach. The redesign caused this. Undoing an earlier day's adjustment leaves its move in the loss. | Yes |
| Daily loss | A result in a new leader's first 30 s can price a guessed opening, which hides its loss. Only read. | No |
| GR2 | A FIX repeat with neither flag counts as new. The filter that caught most of those past 250,000 names is deleted. | No |
| GR5 | A restore with no file `restored` revives cancelled stops and revoked keys. An order of the backup whose children were forgotten reads as unfilled. | The second |
| GR6 | The case passes, but the watcher is kept, since a late bust would otherwise go uncounted. | No |
| GR8 | A freeze is fixed. [A partition has no fix](bugs/frozen-added-routers-go-on.md). | No |
| KE4 | [Three ways to misdate a FIX request](fix-clock-by-round-trips.md). The fix also costs a distant engine orders and mass cancels that used to work. | Partly |
| KE5 | A Kalshi fee that rises with under 15 s of notice. | No |
| Cancels by hand | At a FIX venue one passes for ours if our cancel or its refusal is lost, or the leader changes. A recall into a Kalshi stall of over 5 s ends its order. | No |
| LI2 | Fixed in the simulator only. The audit still excuses 1.3 s of a wire stall, and a cancel through another router can wait 1 s on a thread that computes. | No |
| BR1 | The advice for a contract that a restore forgot has no test. CI follows the advice only on the ledger. | No |
| UN2 | The likely cause is fixed, but it was not run again on real processes. | No |

## Fixes that no tester has tried
These mend what the testers of the first fixes found: `6c49e2b35`, `2f4a97bde`, `ed2446ec1` and `9935f9783` (restores); `44e94032a`, `5900a0195` and `ee8443a42` (daily loss; the last has no test in the project);
`b74c6ee93` and `0271d8223` (`Crossvenue-Sequence`, FIX leases); `83f0e45a7` and `d7f5c73b8` (stops, listings); `92dc9e8ce` (FIX accounts, corrections); `84719cb4b` and `7b61d1b93` (a held end, Kalshi's time), and the last change to `CloseLeg`.
`75d0f20a7` and `fa883cb0e` were only read. The record of clients' requests was checked against the promises only before the fixes.

## Ranks 2 and 3

| Area | Open |
|---|---|
| Stops and closes | ST8's second half, ST9, ST12, and first listings that are added together (ST11). `YieldingCloses` visits and withdraws all of a position's closes: it wants totals of what is leaving, and a stop planned as if the others were gone. Its waits show no reason. The audit does not judge a late or missing slice. |
| Daily loss | Its source grew from 879 to over 1,200 lines. The campaign does not draw empty books, staggered results or adjustments; `RandomLossesTest` does. |
| Brokers and keys | BR8, KE8, KE9 and KE10. A copy of `rescue.key` works for ten minutes (KE7). Its staged case still fails, and [a second reader judged the case at fault](changed-checks-of-0.7.1.md). |
| Console | CO3 and CO4, with no marked test. Its *Close* beside opposite parts stops at one venue's refusal. |
| Restores | GR10's false 409, GR11, most of GR12, half of GR13, and GR14's replaced disk. A second start can still be logged, and after a plain waiver, a retirement and a power cut no flag lifts the doubt. The simulator draws no pulls. |
| Limits | LI4 to LI8, the table of every long job at the largest sizes, and the targets for 400,000 orders. |
| Overload | All of OV. [`big-night`'s p99 has risen](what-refused-0.7.0.md#what-the-fixes-cost) by 7 to 17 ms, untraced. |
| Untraced | UN3 (`ReconnectionStormTest` on starved cores, which has no marked test) and UN6 (the soak). A cold leader takes its own delay for a venue's silence. At Kalshi a kill ends slowly after a starved failover. |
| Checks | `chaos` under TLS with 1,800 traders was not run again. CI's outside check is untimed, and its campaign loses no packets. `HeldChangeTest` and `ShardDownTest` must see a dialog that passes by itself. `processes` has not had five passes in a row. |

## The seeds of 0.7.0
Seeds 930417, 930963, 931354, 931564, 933312 and 934769 are traced and mended, and so are 88100928, 921598, 1382 and 3073. Seed 930963 passes only narrowly.
1,000 fresh seeds (1100001 to 1101000) passed before the last fixes. The 5,000 on the final code are still to run.

## Before the release
- The changelog has 0.7.1, and the folders are of version 8, but the poms, the Python client and `docs/deployment.md` still say 0.7.0.
- The README's figures, the weakened promises, the pages that contradict each other, and `docs/simulator-campaign.txt` are not yet rewritten.
- Not all the staged cases have run on this code.
