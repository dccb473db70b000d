# An order that was known to be lost was called unknown

**Found** once in testing, over FIX.

**How it showed.** A status request or cancel for an order that a restore forgot got OrdStatus 8, which says that no order has this ClOrdID, although a venue's list had named it and it may have traded. Over HTTP, the same refusal is a 404.

**Cause.** Only submits were checked against the lost orders' tags.

**Fix.** `OrderSearch`, which every read and change of one order uses, checks them when it finds nothing. HTTP answers 504 and FIX a BusinessMessageReject with reason 0, as for a repeat. Both name the lost order.

**Cost.** A client that repeats every 504 without reading it repeats these too. A tag does not tell whose order it was, so any trader who has a lost order's whole id learns that it is lost.

**What stays.** An order that no list names is still unknown, and so is one that is asked for by a replacement's ClOrdID alone, since only the first is hashed.

**Tests.** `LostHistoryTest.aReadOrCancelOfAForgottenOrderSaysThatItIsLost` and `RequestOrderTest.aRequestAboutALostOrderIsNotToldThatThereIsNone`.
`MixedBackupTest.aDiskFromBeforeARestoreBringsNoOrderBack` and the simulator's restore held the old answer, and now take the new one.
