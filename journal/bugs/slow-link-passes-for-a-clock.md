# A cancel with no OrderID ended another sender's later order

**Found by** a reading of the code.

**How it showed.** In a test, a cancel that took 2 s behind a slow heartbeat ended a later order of that name. So did a replayed one, if the other engine's clock was behind.

**Cause.** Messages that had seemed old for 250 ms were taken for a clock that had been set back. A replay compared two engines' clocks.

**Fix.** Such a cancel waits for the answer to a TestRequest, and is refused unless that shows a clock that was set back. A replay also goes by the cluster's clock.
A clock that is set while the cancel is on its way [still hides its age](../limits-with-no-fix.md).

**Cost.** After its clock is set back, an engine's cancel of another sender's new order can wait half a second. It is refused if the engine does not answer by then.

**Test.** `HeldChangeTest.aLinkThatHasBecomeSlowDoesNotPassForOne`, and the one after it.
