# B12: Replaced came before a fill that broke its limit

**Found by** a model-run tester of the clients.

**How it showed.** 100 at 0.47 was replaced by 200 at 0.30. A fill at 0.45 beat the child's cancel, and was reported after Replaced.

**Cause.** Terms that were wider in any way were reported before the fills of their version.

**Fix.** They go first only if they allow those fills.

**Tests.** `ChangeTest.aFillUnderTheOldLimitIsToldBeforeALargerSizeWithATighterOne`.
