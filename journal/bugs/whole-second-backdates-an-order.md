# A TransactTime in whole seconds backdated an order

**Found by** a model-run tester of [the fix that caused it](resent-mass-cancel-spares-an-earlier-order.md).

**How it showed.** A resent mass cancel ended an order from 0.6 s after it.

**Cause.** The order's TransactTime counted as the start of its second.

**Fix.** It counts as the end of that second, or as its SendingTime if that is earlier.

**Cost.** None is known.

**Test.** `MassCancelOrderTest.butNotALaterOneWhoseTransactTimeWasCutShort`.
