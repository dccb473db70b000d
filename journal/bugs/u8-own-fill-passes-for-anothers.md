# After a partial fill, the desk's own bid passed for another firm's

**Found by** a model-run tester of the outside interfaces.

**How it showed.** Others bid 0.20 and offered 0.80, and the desk's bid at 0.70 filled in parts. After each part the mark went from 0.50 to 0.75, and a pegged bot outbid itself.

**Cause.** The desk's own size shrank with the report, and the feed showed the fill later. `RestingSizes` bridged that gap for ends and reductions, but not for fills.

**Fix.** Leaders and followers count each fill of a resting child as the desk's own until the feed reaches the venue's time for that fill. An end adds only what was left.

Kalshi's adapter can only estimate its feed's time, and a model-run tester of prices saw it pass a fill just before the update came. So a fill counts for up to 100 ms more while its level is unchanged.

**Cost.** One small record for each such fill, kept for half a second.

**Test.** `OwnOrdersTest.eachFillIsTheDesksOwnUntilTheFeedHasShownIt`.
