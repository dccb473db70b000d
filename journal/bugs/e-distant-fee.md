# A fee announced for 2031 stopped an `ioc` order today

**Found by** a model-run tester, as a lead. A unit test reproduced it: with a fee announced for two days later, an order at the price of a free venue's offer sent nothing.

**Cause.** Every child had to meet every announced schedule. A resting one must, since no router may be up to pull it when the fee starts. A taker is over in seconds.

**Fix.** A taker need not meet a schedule that starts over a day later. The ledger's check changes at the marker for the new rules.

**Cost.** A taker that is held up on its way to a `none` venue for over a day could pay the new fee.

**Test.** `ListingTermsTest.aFeeThatStartsInTwoDaysBindsRestingChildrenNowAndTakersADayBefore`.
