# A resent or held-up mass cancel ended later orders

**Found by** a model-run tester of the traders' clients.

**How it showed.** A mass cancel was resent behind a new order, and ended bids that were 3 s and 5 s younger. One that was held up on the last connection ended the next connection's bid.

**Cause.** Every date was raised to that of the connection's earlier requests, even a copy's. The sweep knew nothing of Logons.

**Fix.** A copy of an old request takes its place before all that the connection sends anew. `MassCancel` keeps its Logon, and spares what a later one sent for the first time.

**Cost.** None was found.

**Test.** `MassCancelOrderTest.aResentCancelSparesLaterOrdersThoughOneOfThemPrecedesTheCopy` and `anEarlierLogonsCancelSparesALaterOnesOrdersWhateverItsClockSays`.
