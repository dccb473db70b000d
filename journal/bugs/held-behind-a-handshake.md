# A change that was pipelined behind a held request was dated after the pause

**Found by** a model-run reader of the fix for [a request that waited in a handshake](held-in-a-handshake.md).

**How it showed.** Under TLS, a client connected to a paused router and sent a read and a change together. The change was dated after the pause, so it could undo a later one.

**Cause.** Only the request that had itself waited was dated back. The same held without TLS, behind a request whose body had waited.

**Fix.** `HeldClient` keeps the wait for every request that begins to arrive until 250 ms after the answer to the one that waited. The slack is for what crossed that answer on its way.

**Cost.** For those 250 ms, a client that does wait for its answers can get 503 for a change, if someone else changed the same thing during the pause.

**Tests.** `StalledRouterTest.soIsOneThatWasPipelinedBehindAnother` and `soIsOneThatWasPipelinedBehindSuchARequest`, and `HeldClientTest`.
