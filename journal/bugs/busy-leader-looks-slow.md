# A leader that was only busy handed over as slow

**Found by** CI, when `QuickestLeaderTest` failed after an unrelated change.

**How it showed.** A thread that waited 8 ms for each turn measured its links at 8 ms.

**Cause.** Its own wait was part of even its quickest round trip. The test had passed only because an error in the feeds' timing offset that.

**Fix.** Each router times its own wait for a turn, and takes the least of each second off its round trips.

**Cost.** Forty more timers a second.

**Test.** `QuickestLeaderTest.aLeaderThatIsOnlyBusyKeepsTheLead`.
