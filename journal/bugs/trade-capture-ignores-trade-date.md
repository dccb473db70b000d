# A trade capture ignored TradeDate

**Found by** a model-run tester of the clients, as a lead.

**How it showed.** A request for one day's trades, `580=1|75=...`, was accepted and answered with every fill that is kept. A back office that books the answer would book old trades again.

**Cause.** Only TransactTime was read from NoDates, although FIX 4.4 makes TradeDate the group's first field.

**Fix.** `TradePeriod` takes an entry with no TransactTime as that whole day in UTC, which is how the reports give their own TradeDate. A date outside the group, a date that does not exist and a third entry get a Reject.

**Cost.** None.

**Test.** `FixRecoveryTest.aTradeCaptureRequestIsNarrowedByItsDatesOrRejected`.
