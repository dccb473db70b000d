# A revoked operator's key could pull or vouch at a cut-off router

**Found by** a model-run tester (the docs).

**How it showed.** A key that was revoked while a router was cut off cancelled every child from there, and vouched for a recovery.

**Cause.** Those calls went by the router's last copy of the keys.

**Fix.** They take only a key that a leader confirms, or `rescue.key`. With no leader, health shows only what needs no key. The fault hooks still go by the last copy, since they must undo their own faults. They are off by default.
Given a `cluster.json` from `up`, the command line reads `rescue.key` itself.

**Cost.** With no leader at all, a pull or a vouch needs a shell on the router's machine.

**Test.** `RevokedKeyTest.aRescueTakesOnlyTheRescueKeyOrOneThatALeaderConfirms`. `PullCommandTest` and the staged plan `pull` used an operator's key with no leader, and now use `rescue.key`.
