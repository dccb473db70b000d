# A listing for the wrong outcome, added near 0.50, was traded

**Found by** a model-run tester, as [a known issue](u11-listing-that-once-agreed.md).

**How it showed.** `--opposite-on` was forgotten while the market stood near 0.50. Orders used the listing until it had been crossed by 0.20 for about 5 s.

**Cause.** Prices that agree near 0.50 were taken as proof, though the opposite outcome agrees there too.

**Fix.** A listing that joins a trusted one whose opposite would not cross it is barred in the same entry as the change, with an alert. It is stored as a crossed pair of the listing with itself, so no format changed. A confirmation lifts it, and so does leaving the range together with a trusted listing. A correction of a barred listing is spared.

A model-run tester of that fix added the listing during a halt, and with no feed, and it was not barred. The last known price now decides then. The alert also says that only a confirmation helps once the older listings have been removed.

A narrower gap than 0.20 was considered and not built: it would still trade the wrong outcome at 0.50, and would bar sound venues on news.

**Cost.** A sound listing that is added there is unused until it is confirmed.

**What stays.** Listings that come together, or before any price, have no older one to go by. Barring those would stop every new contract that opens near 0.50.

**Test.** `CrossedListingsTest`: `oneThatJoinsAMarketNearAHalf…`, `duringAHaltOrWithNoFeed…` and `orUntilItHasMovedWithThatMarket`.
