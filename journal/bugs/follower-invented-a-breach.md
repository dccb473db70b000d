# A follower with no feeds invented a breach

**Found by** a model-run tester, on real processes.

**How it showed.** A follower lost its feeds, the market rose, and a trader bought at the new price. It was stopped for $326 that it had not lost.

**Cause.** Every router valued positions at its own replica's last marks, of any age, and any router's verdict was final.

**Fix.** Only a shard's leader values its positions. It looks the marks up after it has frozen the positions, so no mark is older than a fill. See [the design](../loss-by-leaders.md).

**Cost.** The leader's thread looks up each held contract's mark once a second while any trader has a limit.

**Tests.** `LossLimitTest.aFollowerWithoutFeedsInventsNoLoss` and `RandomLossesTest`.
