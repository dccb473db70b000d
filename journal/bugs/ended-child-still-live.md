# One wrong total left a child live where no cancel reached it

**Found by** a model-run tester of venue sessions and cancels. A resting child of 100 filled 40, and that one report gave a total of 100. The child showed as `filled` while 60 rested at the venue.
No cancel, amendment or kill reached it, a colleague's order crossed it, and nothing was quarantined. With a total of a million, a settlement was accepted although the venue answered "live".

**Cause.** The total alone ends a child, and an ended child got no cancel. The ledger takes reports in any order, so to it "working, 40" was only older news.

**Fix.** The leader knows the order that the ledger does not. A child whose fills fall short of its total is asked about anyway. The first answer to a query sent after its end dates that end on the venue's clock,
and an answer of "live" that holds for a later time is a contradiction. So neither a late report nor a status store that lags can pass for one.
The venue is quarantined, and the child is cancelled until the venue ends it. Until then a settlement is refused as for any live child. A new leader finds all this out afresh.

The ledger's rules are unchanged, so old logs replay as before, and the child keeps its total and frees no size.
To keep the child `working` in the ledger was rejected: the wrong report may also say "filled".

**Cost.** The order waits for [an operator](../../docs/corrections.md#settling-a-child-by-hand), and so does an amendment that the child would break.
From the wrong report until the cancel is carried out, the desk's other side does not know of the child. That is two answers, the status lag and a cancel, or longer if the venue is out of reach.
A false end whose fills add up to its total settles the child, which is then not asked about.

**Tests.** `LiveAfterEndTest`.
