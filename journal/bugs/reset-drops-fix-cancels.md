# A reset dropped FIX cancels that had arrived

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** An engine sent 400 cancels and closed with a heartbeat unread. The last 100 to 133 orders went on working.

**Cause.** A write met the reset, and Netty closed the socket with input unread.

**Fix.** A failed write no longer closes any connection of the platform. Reading finds the end, after the last byte.

**Tests.** `RealNetworkTest.whatArrivedBeforeAResetIsHeardEvenIfAWriteMeetsTheResetFirst`.
