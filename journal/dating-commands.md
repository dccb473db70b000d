# How the command line dates a change

A command's own repeat, or a request held in a proxy, looks new to a router. So every attempt carries `Crossvenue-Decided`: the moment when the command began, on the [cluster's clock](dating-changes.md).

| Question | Choice | Why |
|---|---|---|
| Whose clock? | A router's that has a leader in reach | A cut-off router has only its own, and `buy` took its `enterBy` from that. `serving` is too strict, since a kill must work with a shard down, so the status gained `leaderInReach`. A pull, a vouch and a handover use their own router's clock, which also judges them. |
| Which router? | Each gets half a second's start on the next | A frozen router would otherwise spend 8 s of an order's 10. |
| Which way to err? | Late, by under a round trip | An early date could get a user's last word a final 409. A late one is cut back to the request's arrival. A cold JVM's first call is slow, so a reading that took over 20 ms is made again, twice at most. |

**Cost.** One to three status calls before a command's first change. With no leader anywhere, the command says so after 15 s, and has sent nothing.

**Test.** `CommandOutcomeTest`.
