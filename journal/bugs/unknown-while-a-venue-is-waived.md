# A forgotten order was called unknown while its venue was waived

**Found by** a model-run tester of the operator's tools. After a restore and a waiver, a cancel got 404 or OrdStatus 8, and the order then filled at the venue that had been away.
The command line also repeated the 504 of a lost order for 16 s, and then advised repeating it.

**Cause.** Only late submits were doubted while a venue had yet to list. Nothing but its text told a 504 for a lost order from any other.

**Fix.** No order is called unknown until every venue has listed, or after a declared loss that left orders unnamed, for `retentionDays` at most. A search by key has its own kind of refusal, so that FIX still tries the key's other meanings and saves its tombstone.
A 503 would have stopped that search, for as long as the venue was away. These 504s have `"lost": true`, at which the command line stops.

**Cost.** Meanwhile a mistyped id gets 504 too, even after a plain power cut or at a first start.

A venue that cannot list was [mended later](unknown-at-a-venue-that-cannot-list.md).

**Tests.** `VenueAwayAtStartTest.noOrderIsCalledUnknownUntilAWaivedVenueHasListed`, `RequestOrderTest.aNameThatMayBeLostIsNotCalledUnknownAndIsStillKeptOut` and `CommandOutcomeTest.aCallAboutALostOrderIsNotRepeatedAndNoRepeatIsAdvised`.
