# One vouch did not serve a peer with an empty disk

**Found by** model-run testers of the docs and of the operator's tools. With one router dead and one emptied, a vouch at the third left both waiting.

**Cause.** The emptied replica could claim no generation while the dead one was silent, and the vouched one could not count its answer until it had.

**Fix.** A replica also claims when a peer that has claimed knows a newer generation of it. A claim decides nothing by itself, so that is safe.
Two leads were mended with it: a vouch that is not needed lapses after two minutes, and `vouch 1 --without 1` is refused, where it used to accept a loss.

**Test.** `RecoveryTest.oneVouchServesAPeerWhoseDiskIsEmpty` and `aVouchThatWasNotNeededInTimeLapses`, and `LoneRouterTest.aVouchWithoutTheRouterItselfIsNotTakenForAcceptingALoss`.
