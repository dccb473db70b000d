# Sessions stayed on a router that had lost a shard

**Found by** a model-run tester of the clients.

**How it showed.** On one side of a partition, a FIX session heard no fill of the other side's shard for 30 s, and no Logout. Its cancel got a plain OrderCancelReject.

**Cause.** Any one shard's leader kept a router from counting as cut off. And every refusal about a known order was an OrderCancelReject.

**Fix.** A cancel or replacement that finds no leader gets reason 4. Once a router has reached neither a leader nor a majority of some shard for 10 s, it logs its sessions out, and shuts its port for 3 s so that QuickFIX/J moves on.
It closes the streams that have no heartbeat to tell them, unless they have no cursor either, and would lose their place.

A router cannot tell that from a shard that is down for all. Shutting the port for good would then stop FIX on the healthy shards too. So it takes sessions back, and ends them again at 30 s, 90 s and so on.

**Cost.** When a shard has lost its majority, engines are logged out at those times, and may find every port shut for 3 s.

**Shard 0** is [a case of its own](sessions-deaf-to-shard-0.md), since no session can open without it.

**Tests.** `OneShardAwayTest`, `SessionTest.soDoesOneThatIsCutOffFromAShardButItTakesThemBackForEverLonger`, `OrderWebSocketTest.onlyAReaderWithACursorAndNoHeartbeatsIsSentAwayFromALostShard`
and `RequestOrderTest.aCancelThatFindsNoLeaderGetsTheReasonThatTellsAnEngineToMove`.
