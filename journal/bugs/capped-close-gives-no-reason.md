# A close at its cap on children paused with no reason

**Found by** a model-run tester of the clients' record.

**How it showed.** Under a cap of one child, a close of 200 rested the 100 that were held, and showed `paused` with no reason or alert.

**Cause.** The ledger pauses any order with free size at its cap. The leader gave the reason only if some of that size could be routed.

**Fix.** The leader looks at the cap first.

**Cost.** None.

**Test.** `RestingClosesTest.oneThatItsCapOnChildrenPausesSaysSo`.
