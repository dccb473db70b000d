# A cancel that waited for a cause was never sent

**Found by** a reading of the code. No release had it.

**How it showed.** Kalshi's reads showed a child as cancelled, and then as resting again. Its trader cancelled the order in between, and the child stayed at the venue.

**Cause.** The router logs no cancel of its own while it awaits the cause of a venue's. It dropped that cancel, and nothing asked for it again. Only a list cleared the wait.

**Fix.** The cancel is put off, as for a child that is left to expire. The child is asked about until an answer comes, which ends the wait. If it is still live, the cancel is logged and sent.

**Cost.** None.

**Test.** `KalshiFaultsTest.aCancelThatWaitedForACauseLeavesOnceTheChildProvesLive`.

**Since 0.7.0,** [a simpler rule](../kalshi-cancels.md) has replaced this fix and its tests.
