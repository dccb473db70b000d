# A held-up order outlived its cancel if an earlier cancel had its ClOrdID

**Found by** a model-run tester of the clients.

**How it showed.** Cancel `c1` ended an order. A new order `c1` was held up, and a cancel of `c1` from another session was told "too late", with OrdStatus 4. The held order then entered, and bought 100.

**Cause.** A cancel's ClOrdID names its order. That was found at the first step, so no tombstone was set.

**Fix.** A cancel that finds its order that way first keeps out any new order with the name, as it does for a refused one.

**Cost.** One commit for such a cancel. It goes on [if that fails](cancel-waits-for-a-tombstone.md). Replacements [now do the same, and status requests do not](siblings-of-a-cancels-name.md).

**Test.** `RefusedNameTest.norIfItWasThatOfACancelWhichSucceeded`. On real processes the held order entered before the fix and not after it, in one run each.
