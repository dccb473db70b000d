# `close` closed nothing, or only one side of a hedge

**Found by** model-run testers of the books and of the clients.

**How it showed.** Beside a silent feed, its price was refused as too far. With 800 and -800 on two venues, and a position limit of 500, its first order was refused. With one venue out of reach, it left a flat trader short.

**Cause.** It worked out the market's price again from the levels, by other rules than the router's. It sold everything before it bought anything.

**Fix.** A book states `marketToBuy` and `marketToSell`, which `close` and the console now use. The side that reduces the net position goes next, and a position limit's refusal halves its orders. With no price given, once one side has stopped, the other goes only as far as flat.
A second tester broke that twice. A whole side still traded before the other failed, so neither now goes past flat by more than a tenth of the hedge. Followers stated the desk's own amended bid as the market, so they now subtract all its resting size.
A third found that the console's Close still sent each side whole, and that `--no-wait` took every turn for filled. The console now takes turns too, and counts no price on a venue that is out of contact. Opposite parts always wait. `ClosePositionTest.aHedgeClosesInTurnsSoASideThatFailsLeavesATenthOfItOpen` shows the console's.
A fourth found that a turn took the whole side if less than the venue's least size would be left, which passed the stated bound. That rule is gone from both, since a least size binds only resting orders. `PositionCommandsTest.aHedgeGoesPastFlatByNoMoreThanItsVenuesLeastSize` failed with it. The console's change has no test of its own.

**Cost.** A hedge takes about ten orders to close, and can still be left open by a tenth. Each read of a book also finds the market's price. That was not timed.

**Test.** `DistanceCheckTest.theLastPriceCountsForQuotesOrdersAndAmendments` and `PositionCommandsTest.oppositePartsOverThePositionLimitCloseInTurnsAndNeitherClosesAlone`.
