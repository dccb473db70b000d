# A stream opened while a shard was down gave no cursor

**Found by** a model-run tester of the fixes to streams and the command line.

**How it showed.** A trader with no open order began `watch` while one shard was down. It moved between routers, and never printed a fill on the healthy shard.

**Cause.** Only orders and Live had a cursor, and Live waits for every shard. So `watch` resumed with none, which means "from now".

**Fix.** Heartbeats have the stream's cursor, and the first is sent as the stream opens. `watch` already took a cursor from any message.
A first message of a new kind would have broken programs that expect only orders.

**Cost.** Heartbeats have one more field. A client that asks for none [reads a header](stream-without-a-first-cursor.md).

**Test.** `OrderWebSocketTest.heartbeatsGiveACursorBeforeAnyOrderAndThenKeepUpWithTheStream`.
