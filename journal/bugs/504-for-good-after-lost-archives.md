# After lost archives, a submit that was due before the vouch got 504 for good

**Found by** a model-run tester with load, faults and a checker. One run had 119 such submits, and some were repeated over 170 times.

**Cause.** A gap counted as a removal of orders with unknown deadlines, so every `enterBy` up to the vouch was doubted.

**Fix.** After a gap the venues list their children again, and so [name the lost orders](forgotten-order-trades-again.md), as after a restore. Any other late submit gets 410.
The lists go back a minute less than `retentionDays`, so the 504 for an old `enterBy` begins a minute sooner after a gap. Every 504 of this kind now says to stop repeating.

**Cost.** As after a restore, a lost order that never had a child gets 410. So does one that is older than the lists, if `retentionDays` was lowered to under twice the lead of its `enterBy`.

**Tests.** `FinishedOrdersTest.aSubmitThatWasDueWhileEveryArchiveWasLostIsToldThatItNeverEntered` and `aLostOrderThatIsTooOldForTheVenuesListIsNotDeniedAndItsTraderIsToldToStop`.
