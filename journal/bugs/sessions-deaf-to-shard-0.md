# Sessions stayed on a router that had lost shard 0

**Found by** a model-run developer, as what was left of [sessions that were deaf to a shard](sessions-deaf-to-a-shard.md).

**How it showed.** A router that was cut off from shard 0, and reached other shards, kept its FIX sessions. They heard no fills of shard 0, although other routers could have served them.

**Cause.** If shard 0 is down, no router can open a session, and a Logout would take away the cancels that still work. The router could not tell that from a cut of its own links.

**Fix.** After 10 s it asks the other routers each second (`BetterRouterInquiry`). Each tries an empty save of sessions, which needs just what a Logon does, and answers only if that succeeds. At the first yes the router logs its sessions out,
and its port stays shut until it reaches shard 0 itself. The links are dialled only when they are first needed.

A first try answered through the router's front that follows no desk. That front never hears an answer to a call that names no caller, so every inquiry got no.

**Cost.** About 2 s more than for another shard, and a few bytes a second while shard 0 is away.

**Left open.** If no router in reach has shard 0 either, as on the small side of a clean partition, sessions stay. That side gets the same messages whether the others are dead or trading, so it must act alike in both cases.
A Logout would be right in one, and in the other would end every way to cancel over FIX. Only a Logon that needs no shard 0 would serve both, and then two routers could hold one session, each unaware of what the other has refused.

Even that would not end the deafness. These routers reach another shard's leader, so that shard's majority is on their side, and no router across a clean partition can hear it.
A session that moved would lose that shard's fills and cancels to gain those of shard 0. No session can have both, and each gets all that it missed once the partition ends.

**Tests.** `SessionTest.sessionsThatCanHearNoFillsOfShard0AreEndedIfOtherRoutersReachIt` and the one after it, and `OneShardAwayTest.aRouterThatHasLostShard0LearnsWhetherOthersReachIt`.
`OneShardAwayTest.routersThatAreCutOffFromAllWhoReachShard0TakeItForDown` shows the limit, and the test after it shows both sides.
