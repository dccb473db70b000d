# No query left while Kalshi's timestamp could not be read

**Found by** a model-run tester, on real processes. It came with [an earlier fix](kalshi-reads-dated-by-a-guess.md), and was in no release.

**How it showed.** `/exchange/user_data_timestamp` alone answered 503, and a cancel's report was lost. The order stayed paused for as long as that endpoint failed.

**Cause.** A query first renews the store's time, and failed if that read did.

**Fix.** The query goes on with the time that the store last stated, since a read holds for that time or a later one. It still fails if the session has never had a time, or if the refusal was for the rate limit.

**Cost.** Answers seem older meanwhile, so a "not found" says nothing of a newer child.

**Test.** `KalshiFaultsTest.aChildIsStillAskedAboutWhileTheStoresTimeCannotBeRead`.
