# An order that was known to be lost was called unknown

**Found** once in testing, over FIX.

**How it showed.** A status request or cancel for an order that a restore forgot got OrdStatus 8, which says that no order has this ClOrdID, although a venue's list had named it and it may have traded. Over HTTP, the same refusal is a 404.

**Cause.** Only submits were checked against the lost orders' tags.

**Fix.** `OrderSearch`, which every read and change of one order uses, checks them when it finds nothing. HTTP answers 504 and FIX a BusinessMessageReject with reason 0, as for a repeat. Both name the lost order.

**Cost.** A client that repeats every 504 without reading it repeats these too. A tag does not tell whose order it was, so any trader who has a lost order's whole id learns that it is lost.

**By a replacement's ClOrdID.** Only the first ClOrdID is hashed, so such an order was still called unknown, and so was a surviving order whose replacement was lost. Nothing outside the lost log knows those names.
So for `retentionDays` after a declared loss, the shard's leader saves the tombstone and refuses to say "unknown" (`EntryDeadline.requireNoLostNames`). The cost is that a ClOrdID which never existed gets reason 0 as well.
A refused replacement's ClOrdID had a gap of its own: `OrderFinder` took "its order is lost" for "no such name".
`LostHistoryTest.noClOrdIdIsCalledUnknownAfterALossSinceItMayBeALostReplacements` and `RefusedNameTest.aLostOrderIsNotCalledUnknownByTheNameOfItsRefusedReplacement` show them.

**What stays.** Over HTTP, an order that no list names is still a 404, unless [a list is missing](unknown-while-a-venue-is-waived.md).

**Tests.** `LostHistoryTest.aReadOrCancelOfAForgottenOrderSaysThatItIsLost` and `RequestOrderTest.aRequestAboutALostOrderIsNotToldThatThereIsNone`.
`MixedBackupTest.aDiskFromBeforeARestoreBringsNoOrderBack` and the simulator's restore held the old answer, and now take the new one.
