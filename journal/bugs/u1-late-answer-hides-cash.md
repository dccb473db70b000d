# A late answer or a lost child hid a venue's cash

**Found by** a model-run tester of routing, and by campaign seed 73004725.

**How it showed.** A venue had $460 free, and said so. Ten seconds after one lost acknowledgement, an order for $40 passed its 0.40 over as `no-funds`, and paid 0.50. A lost child did the same until the leader changed.

**Cause.** `VenueFunds` kept running sums over balances and reports, which nothing orders. A late answer took off a cost that the balance already counted, and an unanswered child's cost stayed for ever. The venue then got no child, so no new balance came.

**Fix.** Each cost and refund has a date, and lapses.

- An unanswered child holds cash for two round trips and 50 ms, and never over a second. A fall in the balance is first set against such children.
- An answered child's cost stands only if no balance has come since it left. It goes with the next balance, or after 3 s. So does a refund.

We chose 3 s over 2 s because Kalshi's balance is read every 2 s, and a refund that lapsed just before the read would stall an amendment.

**Cost.** More children go to a venue that is nearly out of cash, and more are rejected. In that seed, the venue got 234 children in place of 145, and rejected 62 for cash in place of 40.

**The audit.** A late answer no longer excuses passing cash over. On its new course the seed also met a gap in the simulated venue's record: a reject for cash that was hidden behind a vague one was recorded as told. It is now recorded as withheld.

**Test.** `VenueCashTest`: `afterThreeQuietSecondsOnlyTheLastBalanceCountsWhateverWasLostOrLate`, `aChildThatTheBalanceAlreadyCountsIsNotTakenOffAgain` and `aLostChildHoldsNoCashOnceItsAnswerIsOverdue`.
