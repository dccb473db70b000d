# A resent mass cancel spared its engine's earlier order

**Found by** a model-run tester who checked records against the promises.

**How it showed.** A bid entered, and the mass cancel behind it was lost with the connection. The cancel's copy was confirmed, and the bid filled 100.

**Cause.** The two were compared by dates from two connections, which differed in their delays or their clocks.

**Fix.** Their numbers decide. If the copy has lost its number, their TransactTimes do, and every FIX order now keeps that time.

**Cost.** Eight stored bytes for each FIX order.

**Test.** `MassCancelOrderTest.aCancelsCopyEndsAnOriginalOrderFromBeforeIt`.
