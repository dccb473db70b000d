# An abandoned Logon let a rejected order trade

**Found by** a model-run tester of the clients.

**How it showed.** A paused router woke with a Logon that its engine had given up. Later an order was rejected, and at the next Logon it was replayed, and filled.

**Cause.** The old Logon took the session from the live connection. That one's saves were dropped, but confirmed, so it told refusals that were on no record.

**Fix.** A Logon that was held up for over 3 s is refused. In case a younger one takes the session, the leader says which saves it dropped. A connection that needs its refusals saved then ends instead of refusing, and its engine logs on again.

**Tests.** `TombstoneTest.aLogonThatWasHeldUpTakesNoSession`, and `StockEngineTest.aSessionThatAnAbandonedLogonHasTakenOverTellsNoRefusalThatItCannotSave`.
