# The console ignored a heartbeat's cursor

**Found by** a model-run tester of streams, as a lead.

**How it showed.** In Chromium, with one shard down, the page's stream never went live and got only heartbeats. An order that began and ended while it reconnected never appeared.

**Cause.** The page took cursors only from orders and from the live mark, so it reconnected with none.

**Fix.** It takes the cursor of every message. It costs nothing.

**Test.** `ShardDownTest.aStreamThatHasHadOnlyHeartbeatsMissesNoOrderWhenItReconnects`. Its first form passed without the fix, since it reconnected so soon that a new stream still included the order.
