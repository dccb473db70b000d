# A session that filled up while shard 0 was down was logged out

**Found by** a model-run tester of the ledger's limits, with two routers of five killed.

**How it showed.** An engine went on sending requests for shard 0. After 2,000 it was logged out, no Logon could succeed, and its order on the healthy shard bought 5,000.

**Cause.** Without shard 0 no refusal can be saved, so those requests piled up. The refusal of one too many could not be saved either, and that ended the session.

**Fix.** Such a request is dropped unanswered, and the checkpoint stays behind it. The Logout waits until shard 0 is in reach, and the engine then replays or resends it as after any disconnection.
Meanwhile orders and replacements for other shards have room for 2,000 more, and a cancel's refusal needs no save.

**Cost.** A dropped request gets no answer until then.

**Test.** `RequestOrderTest.aSessionThatFillsUpWhileShard0IsDownGoesOnOnTheOthersUntilItCanBeReplaced`.
