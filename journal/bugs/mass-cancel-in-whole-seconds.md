# A resent mass cancel in whole seconds ended a later order

**Found by** a model-run tester of the fixes.

**How it showed.** The copy ended an order from half a second after the first, and was confirmed.

**Cause.** Its TransactTime counted as the end of its second.

**Fix.** That time is a span. The copy ends what came before it, and gets 531 = 0 if it spares an order from within it. An order that was resent ahead of it on its connection is ended.
If the first attempt was saved, that one's number decides.

**Cost.** Such an engine must sometimes send a second mass cancel.

**Test.** `MassCancelOrderTest.aCopyInWholeSecondsSparesAnOrderFromThatSecondAndSaysSo`, and the three after it.
