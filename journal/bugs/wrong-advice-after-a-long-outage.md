# Two pieces of advice were wrong after a long outage

**Found by** a model-run tester, on real processes, before the release.

**How it showed.** With every disk of shard 0 empty and shard 1 back from a long outage, the status said to run `admin reopen`, which failed for want of shard 0.
And after a pull whose router had restarted, an alert said that the stop would clear once that router was back. It never did.

**Cause.** The status put the hold before its own replicas' troubles. The alert dated from when a router saved its pull on disk.

**Fix.** The status names a replica that is not ready first, and `awaitsReopen` still shows the hold. The alert has lost that clause, except when an earlier release's log is replayed.

**Test.** `AccessTest.theStatusAsksForAReopenOnlyOnceItsReplicasAreReady` and `PullOutlivesItsRouterTest.theAlertDoesNotPromiseThatTheRoutersReturnEndsTheStop`.
