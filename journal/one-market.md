# One market

**The problem.** Five classes each worked out other firms' best price: `TriggerPrice`, `MarketPrice`, `MarkPrice`, `CrossedListings` and `Liquidity`. Only some left out customers, only one had doubts, and they disagreed on halts, lost feeds and barred listings. Five known bugs came of that.

**The design.** `OtherFirms.best` gives three prices for a side.

| Price | Meaning | Who goes by it |
|---|---|---|
| `sure` | Some other firm has size there. | A trigger needs one. So does a logged bar on a listing. |
| `likely` | The feed less the desk's records. | Distance, reports, a bar that lapses by itself, and the price that a trigger states. |
| `possible` | Nothing better can be another firm's. | A stop triggers once this has reached it. |

Its doubts are in three small classes: `FeedDoubts` for whole books, `LookAlikes` for a feed whose time is wrong, and `LoneLevels` for levels that show just the desk's size. `DistanceOrigin` keeps only the stand-ins that the limit on distance needs when there is no price. The planner reads none of this, apart from `likely` for the arrival price and `RunningPrice`.

**Options, by reasoning unless a number is given.**

| Option | Why not |
|---|---|
| One price and a flag | A colleague who requotes far above a stop, or a doubt below it, would hold it back. |
| Distance by `possible` | A quoter's own bid, just withdrawn, would get orders refused. |
| Takers' claims make a level unsure, as they did for stops | An order that only holds size would hold back a stop. The feed shows a market that did exist. |
| After a takeover, doubt every book | Tried. 24 tests failed, since their feeds keep no time, and contracts that the desk had never rested in waited for nothing. Only books in which an earlier leader had a child are doubted. |
| After a takeover, doubt only the levels just changed | A standby remembers changes for 500 ms, and a feed can lag by more. |
| For Kalshi, keep each change for a further margin | No margin is safe on an overloaded machine, and a long one leaves a quoter's levels always in doubt. The size that a stale level would show is known exactly. |
| A killed venue is no market, as it was for marks | Stops counted it, and a kill switch moved the mark. Its prices now count for all. |

**The audit.** Venues now record every change of other firms' best price in the eight busiest contracts. `StopCheck` judges each trigger, with or without a child: no venue may have stood short of the stop throughout, and some venue must have quoted at or past it.

The campaign's `STOPS_THROUGH_TAKEOVERS` draws orders of one contract beside levels of one, with a handover every 700 ms. Forced on for every seed:

| Code | Market | Seeds with `stop-early` |
|---|---|--:|
| Old | Moving, refilled within 3 s | 0 of 30 |
| Old | Still, mostly not refilled | 6 of 24 |
| New | The same | 5 of 70 |
| New, with phantoms in the venues' record | The same | 0 of 70 |

The first draw found nothing, probably because a moving market reaches most stops anyway. The five in the third row all had a phantom quote on an empty side. That is on the feed and is not the desk's, so the record now has it. Two of the old code's six were among those five seeds, and the other four have no violation on the new code.
