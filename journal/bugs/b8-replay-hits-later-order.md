# B8: a replayed cancel hit an order that was sent after it

**Found by** a model-run tester of the clients.

**How it showed.** An engine stored a cancel for a ClOrdID that named nothing. An order with that id came over HTTP 2 s later, and the replay cancelled it.

**Cause.** Dates were compared only if the message might have been refused before.

**Fix.** Every replay that names its order by ClOrdID is compared, on the cluster's clock, with 100 ms in the replay's favour. The old comparison put whole seconds down to the trader's clock, and could have refused a good cancel.

**Tests.** `RequestOrderTest.aReplayReachesOnlyAnOrderThatCameBeforeIt`, both ways, with clocks 90 s off.
