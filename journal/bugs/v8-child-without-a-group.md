# A lost child at Kalshi was never shut out

**Found by** a model-run tester of the connectors.

**How it showed.** After one failed request for an order group, a held-up child bought 100, 20 s after its order was cancelled.

**Cause.** With no group ready, a child left without one. The request was repeated only by the next child, and a group was triggered only after a read had succeeded.

**Fix.** The adapter rejects a child that has no group, and repeats the request until it is made. The reject waits for the group, for up to a second. A second tester showed that quick rejects used up an order's tries, so that it paid more elsewhere. It shuts out its own child after 3 s without news, whatever reads say.

**Cost.** While no group can be made, nothing trades at Kalshi.

**Test.** The tests of groups and of a lost child in `KalshiFaultsTest`.
