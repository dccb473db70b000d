# A child that was reduced by hand at Kalshi quarantined the venue

**How it showed.** A resting child of 100 was decreased to 40 on Kalshi's site, and the 40 filled. Kalshi called it executed, which contradicted its size.

**Cause.** Only lists told the router of a child's whole size. The stream's news of the decrease was passed on as an ordinary report.

**Fix.** The adapter reports a smaller whole size before any other news of the child, from the stream, from a query, or from the answer to a cancel. The router then ends the order, as for any reduction by hand. It goes by the sizes and not by the stream's `Decrease`, which can be missed.

**Test.** The first two of `KalshiRulesTest`.
The case that first showed it on real processes sells into the child a second after the decrease, and the router has now cancelled it by then. A copy that holds the router's cancel back until that sale fails on 0.6.0 with the same quarantine, and passes now.

**The copy, checked by a model that did not write it.** It is as strict as the original. It adds two things and removes none: the proxy holds each `DELETE` of an order until 0.3 s after the sale (for 4 s at most), and the case fails if nothing filled. The control is unchanged.

| Case | Code | Result, one run each |
|---|---|---|
| The original | Fixed | An `IndexError` before any check, since no child is left to sell into |
| The original without its sale | Fixed | It passes: nothing rests, the order has ended with `operator`, and the venue trades |
| The copy | 0.6.0 | It fails: the venue is quarantined, as it "called it filled at 40 of 100" |
| The copy | Fixed | It passes, with 40 filled |

A second model wrote the copy again from that description, and it passed on 0.7.0's code.

So the original fails only because it assumes a fix that leaves the reduced child resting for a second.

**What the fix missed.** A list can end a cancelled child too, and it skipped this report. If only the answer to the router's cancel showed the reduction, and a list showed the end first, the whole 100 was routed again. A page now reports the smaller size first. The second case of `aReductionThatOnlyTheAnswerToACancelShowsEndsItsOrder` failed before that.
