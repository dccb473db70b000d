# A protective stop ended beside its trader's ordinary offer

**Found by** a model-run tester (the first half of ST8), on real processes.

**How it showed.** A trader held 100, offered them with an ordinary order, and set a closing stop. At its trigger the stop ended as `nothing-to-close`, with all 100 held.

**Cause.** `YieldingCloses` withdrew only other closes for a stop, but every child on that side counted against it.

**Fix.** A stop that has triggered also withdraws its holder's ordinary resting children, as far as it needs. They rest again once it has traded. An ordinary order no longer withdraws such a stop in order to rest, but still does in order to take.

**Tests.** `StopsTest.aClosingOneGoesBeforeAnOrdinaryOfferWhichThenReturns` and `aClosingOneThatRestsKeepsItsPlaceBesideALaterOffer`.

**Left.** A stop still chooses whom to withdraw without looking at prices, which is the other half of ST8.
