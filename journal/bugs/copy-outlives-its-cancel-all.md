# An order that was resent after five minutes passed a cancel-all

**Found by** a model-run tester who checked records against the promises.

**How it showed.** An engine died with a bid unanswered, and its trader cancelled all. The engine resent the bid 6.5 minutes later, and it filled.

**Cause.** Cancel-alls are kept for five minutes, but a copy with PossResend could enter at any age.

**Fix.** A shard keeps the date of each trader's last forgotten cancel-all. A copy stays out if it is from before that, or from the next two minutes, which allow for the error of its clock.
At an upgrade, every trader counts as having had one five minutes earlier. The first fix rejected every copy over three minutes old, which broke 0.5.0's promise for traders who had cancelled nothing.

**Cost.** One stored time for each trader who has cancelled all. A forgotten cancel keeps out old copies that it did not select.

**Test.** `MassCancelOrderTest.aCopyStaysOutAfterItsCancelHasBeenForgotten` and `aCopyOfAnyAgeEntersIfNoCancelCanHaveFollowedIt`.
