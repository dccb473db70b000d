# A `deadline` venue that had become slower got only children that were too late

**Found by** a model-run tester of the core.

**How it showed.** A venue's latency went from 3 to 150 ms. It refused each child as too late, and a `gtc` order did not rest in 45 s.

**Cause.** The window is the 90th percentile of the last 256 round trips. Refused children are tried ever more seldom, so they took minutes to move it.

**Fix.** `VenueTiming` drops the old trips after three in a row that were a quarter slower. Each must have begun after the one before ended, so that one stall does not count as three. The answer to a child's first query counts too, for a venue that drops late children silently.

**Cost.** Three children are refused first.

**Test.** `OneChildsTroubleTest.aDeadlineVenueThatTurnsSlowIsLearnedAgain`.
