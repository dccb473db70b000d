# Restored volume snapshots passed for a power cut

**Found by** model-run testers of the docs and of a record under faults. Every volume was put back while the only venue that had seen an order was away. The desk opened after 2.5 s, and the repeat filled 200 of 100.

**Cause.** The desk waited for an absent venue only if a file's `ctime` showed that the folder had been copied, and a snapshot keeps that.

**Fix.** It [always waits](../waiting-for-every-venue.md). The seal and both timeouts are gone.

**Tests.** `VenueAwayAtStartTest.afterARestoreAForgottenSubmitDoesNotTradeAgainAtAnotherVenue`, whose restore now leaves no trace, and `afterAPowerCutNothingTradesUntilTheVenueIsWaivedButCancelsWork`.
