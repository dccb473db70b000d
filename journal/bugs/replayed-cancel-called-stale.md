# A replayed cancel was called stale after a passing refusal

**Found by** a model-run tester of the ledger's limits.

**How it showed.** A cancel that named a refused replacement got reason 4, which the engine never read. Its replay was refused as stale, and the order filled.

**Cause.** Every refusal after a look-up listed the message as refused, and a listed cancel is taken to have named no order at the time.

**Fix.** Only a final refusal is listed. The dates still keep a replay from a later order. It costs nothing.

**Test.** `RequestOrderTest.aReplayedCancelTakesEffectIfItsFirstCopyWasToldToComeAgain`.
