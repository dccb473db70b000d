# An old mark hid any loss in a one-sided market

**Found by** a model-run tester, on real processes.

**How it showed.** A market fell to offers at 0.02, and positions stayed marked at 0.50. A follower's restart then made a breach. A limit that was set late used the mark of the day's start.

**Cause.** A running replica kept its last two-sided mark for ever, and took it only when a limited trader was read. A fresh replica had another rule.

**Fix.** There is one rule, and a side that is shown bounds the mark. Leaders log marks, every ten seconds even if nobody has a limit. See [the design](../loss-by-leaders.md).

**Cost.** A row in the log for each held contract whose mark has moved: every second with a limit, and every ten without.

**Tests.** `LossLimitTest.aSideThatIsShownBoundsTheMark`, `aLateLimitAndANewLeaderGoByTheLastMark` and `RandomLossesTest`.
