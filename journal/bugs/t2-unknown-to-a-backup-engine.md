# "Unknown order" was not final for a backup engine

**Found by** a model-run tester of the known issues.

**How it showed.** A router paused for 2 s with the main engine's order unread. The backup engine was told "unknown order" and bought again. The router woke, and 200 filled where 100 were wanted.

**Cause.** Only the asker's epoch stood behind the answer, and an epoch belongs to one SenderCompID.

**Fix.** The leader logs each such answer, and each order or replacement that it rejects over FIX (`RuledOutNames`). For five minutes no other engine can give an order or a replacement that ClOrdID, and nor can an HTTP request that is dated before the answer.
The plain bar on an id would not do: the asker may send that ClOrdID at once, and its quota would make a long replay wait. Past 10,000 answers on a shard, the oldest bar by date alone, so none is refused for room.

**Cost.** One log command for each such answer. An engine that really means to use a ClOrdID which another has just asked about is refused, unless it asks too.

**Test.** `SessionEpochTest.whatOneEngineIsToldKeepsOutTheTradersOtherSendersUnderANewLeaderToo`, `RuledOutNamesTest` and `RandomEnginesTest`.
