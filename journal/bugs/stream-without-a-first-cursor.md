# A stream without heartbeats had no cursor while a shard was down

**Found by** a model-run tester of streams, as the rest of [the same find in `watch`](readers-6-watch-without-a-cursor.md).

**How it showed.** While a shard is down a stream never goes live, so a client with no order on the other shards got no message. If it moved, it had nothing to resume from.

**Cause.** Only messages carried cursors, and a client that asked for nothing else may be sent only orders.

**Fix.** The answer to the upgrade has the opening's cursor in `Crossvenue-Cursor`. A client has to read it; a browser cannot, and asks for heartbeats.

**Test.** `OrderWebSocketTest.theUpgradesAnswerGivesEveryClientACursor`.

**A lead that was left.** A first FIX Logon at a router that has never heard from a shard gets that shard's kept orders, old fills included, marked PossResend and under their true ExecIDs. Any later starting point could skip a fill.
Leaving out the orders that ended before the Logon would hold only until the engine reconnects, since a cursor has no time. The manual says so.
