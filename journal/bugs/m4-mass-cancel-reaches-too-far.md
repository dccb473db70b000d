# M4: a held-up mass cancel ended later orders

**Found by** a model-run fault test of 0.6.0, with a paused router and a heartbeat that was 30 or 80 ms late.

**How it showed.** Orders that were decided up to 205 ms after the cancel were ended, where the manual spares those after 150 ms. A 503 `held-up` said that only earlier orders had ended, when two later ones had.

**Cause.** `CancelReach` added the clocks' 150 ms to a date that could be 60 ms late.

**Fix.** It counts from the earliest time at which the cancel may have been sent. An open order between that reach and the latest date's gets the cancel a 503, as before.

**The 503.** Its words were wrong, and now give the 150 ms. Making the old words true was considered: a cancel in doubt would end only what surely came first. But each shard decides alone, so one could end a later order while another caused the 503. It would also leave more orders trading that their trader wants gone.

**Test.** `MassCancelOrderTest.aHeldCancelSparesWhatCameOver150MsAfterItMayHaveBeenSentHoweverVagueItsDate` failed for three spans of four without the fix.
