# B11: a stock engine never left a cut-off router

**Found by** a model-run tester of the clients.

**How it showed.** QuickFIX/J logged on to its first address again and again, was refused each time, and could not cancel.

**Cause.** It tries its next address only when a connection fails.

**Fix.** `FixPort` shuts the port while shard 0's leader is out of reach, and looks again twice a second. A router whose process is frozen still has its connections accepted by the kernel, which no router can help.

**Cost.** Only the first Logon of an outage is told why.

**Tests.** `SessionTest.aRouterThatCanOpenNoSessionTakesNoConnectionUntilItCan`, and `CutOffRouterTest` with QuickFIX/J itself.
