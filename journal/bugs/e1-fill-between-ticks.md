# E1: a fill between ticks broke the limit

**Found by** a model-run tester, in a first pass over all parts. A listing's tick went from 0.001 to 0.01 while another firm still offered one contract at 0.827.
A bid at 0.83 with a limit of 0.84 met it, and paid 0.847 net: one contract's fee rounds to a cent at 0.83, and to two at 0.827.

**Cause.** `WorstFill` tried each better price on today's tick only.

**Fix.** It now covers every better price. Stepping by the finest tick that the feed has shown would have left a gap while the feed lags a change of tick. Trying all 275 prices
one by one is a hundred times the work, so a range is judged by its highest fee and least margin, and halved only if that fails.
The ledger's second check stays on ticks (`WorstFill.onTicks`), so that old logs replay. The leader's is the stricter.

**Cost.** Near a price at which one contract's fee steps up, a limit needs up to a cent more room. With the default fee of `alder`, limits from 0.84 to 0.8472 no longer take 0.83.

**Tests.** `ListingTermsTest.noChildCanMeetAnOfferBetweenTicksThatBreaksItsLimit`, and `WorstFillTest` against a search of every price and size.
