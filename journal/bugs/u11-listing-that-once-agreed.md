# A listing that once agreed took a whole order in the wrong outcome

**Found by** a model-run tester of the known issues.

**How it showed.** `--opposite-on` was forgotten while the market stood at 0.50. It moved to 0.80, and 15 s later a buy of 500 went wholly to the wrong outcome.

**Cause.** A listing was [judged only once](crossed-listings.md).

**Fix.** Trusted listings are compared at every pass. When two are crossed, each venue counts against the one that it crosses more. A listing whose side is not the larger, for three passes in a row, is logged as barred, and its resting children come back. Halted and silent listings have no vote. A barred one protects no other, and wins no tie. A confirmed listing is never barred. The stored pair already said all this, so the format is unchanged.

Counting only the venues that a listing crosses by 0.20 would not do. As a market drifts, one sound venue crosses the wrong one first, and both would be barred.

**What failed.** Model-run testers of prices and routing broke the first fixes in these ways.

| First | It showed | Now |
|---|---|---|
| Any change of the other listing lifted the bar. | Removing a sound listing freed the wrong one. | Only a change of all the others to the opposite outcome does. |
| Only trusted listings on venues in use voted. | A wrong listing that came first, or whose rival was switched off, took whole orders. | Every live price votes. |
| Confirming a listing also vouched for the one that it crossed. | Confirming the sound ones shielded the wrong one. | Each needs its own confirmation. |
| A venue voted only if it was past the gap's middle. | A wide spread had no vote, and a sound listing was barred. | It votes if it crosses either one. |

**Cost.** One venue that keeps a stale price for five seconds stops a contract that has only two, until an operator confirms the sound one.

**What stays.** An order can still go to the wrong outcome while the gap is under 0.20, and in its first 4 to 6 s above that. A majority of wrong listings outvotes a right one, though the alert names the contract.

**Test.** `CrossedListingsTest`: `twoThatOnceAgreedAreBothUnusedOnceTheyStayCrossedUntilEachIsConfirmed` and those that follow it.
