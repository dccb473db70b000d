# A breach of the limit on daily loss bound a broker

**Found by** a model-run tester, on real processes.

**How it showed.** A trader in breach went flat and was made a broker. Every customer's order then got 422 `loss-limit`.

**Cause.** The ledger looked at the stored breach, and not at the role.

**Fix.** A broker's breach refuses nothing. It stays stored, so it binds again if the role is taken away before it is lifted.

**Test.** `LossLimitTest.aBreachDoesNotBindATraderWhoHasBecomeABroker`.
