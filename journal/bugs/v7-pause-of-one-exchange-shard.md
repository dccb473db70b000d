# A pause of one of Kalshi's exchange shards halted all its markets

**Found by** a model-run tester of the connectors.

**How it showed.** A buy paid 0.50 elsewhere, though a market on exchange shard 1 traded at 0.40.

**Cause.** The feed read only the top of the status, which is exchange shard 0's. One shard's refusal also counted as the venue's halt.

**Fix.** The venue is halted only if all its exchange shards are. Otherwise a paused shard's markets are halted one by one, as a paused market now is, and its refusals are no halt of the venue. A first fix called them unlisted. A second tester showed that this ended orders and refused amendments. The other half of this bug, a shard with no cash, went with [the guesses about cash](u1-late-answer-hides-cash.md).

**Cost.** Until the next read of the status, each refusal still keeps children from the venue for 250 ms.

**Test.** `KalshiFaultsTest.aPauseOfOneExchangeShardStopsOnlyItsMarkets`, which rewrites the answers of the simulated venue.
