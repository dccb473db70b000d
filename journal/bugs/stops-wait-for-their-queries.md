# Stops triggered up to 38 s late under a limit on queries

**Found by** a model-run tester of [the fix of a false trigger](dropped-session-triggers-a-stop.md), before any release had it.

**How it showed.** A venue took 20 queries a second. In each of 60 contracts, other firms left a level at which four of the desk's children stayed. The stops below triggered after 13 s in the median, and 38 s at most.

**Cause.** Each child needed a query of its own, since asking made it suspect and a list clears no suspicion. Every 500 ms the level's confirmed children were asked about again, so they competed with the rest, and were in doubt again.

**Fix.** Only unconfirmed children are asked about, and each stays quiet until its query leaves. When over a second's queries wait, the gateway reads a list, as it already did for other backlogs. That confirms them and spares their queries. A child that a list shows as ended or further filled is not confirmed until it has been answered for.

**Cost.** One list, while the queries are backed up.

**Test.** `StopsUnderAQueryLimitTest`.
