# A time zone that one router's JDK lacked halted it

**Found by** a model-run tester who read the code, and then staged it with two JDKs.

**How it showed.** An operator set a zone through a router with a newer JDK. The other two halted, and did so again at each start.

**Cause.** The watch of losses looked the zone up on the desk's thread, where a throw halts the process.

**Fix.** A leader that lacks the zone raises an alert and answers no question about losses. Any other router logs that, and gives no verdict. Every watcher of the desk runs under `DeskWatchers`, which logs a throw and counts it for the alert `RouterSurvivedABug`. See [the design](../loss-by-leaders.md).

**Tests.** `LossLimitTest.aZoneThatTheJdkLacksHaltsNoRouter` and `aWatcherOfTheDeskThatThrowsHaltsNoRouter`.
