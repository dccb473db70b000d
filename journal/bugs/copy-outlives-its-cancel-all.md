# An order that was resent after five minutes passed a cancel-all

**Found by** a model-run tester who checked records against the promises.

**How it showed.** An engine died with a bid unanswered, and its trader cancelled all. The engine resent the bid 6.5 minutes later, and it filled.

**Cause.** Cancel-alls are kept for five minutes, but a copy with PossResend could enter at any age.

**Fix.** A copy whose TransactTime is over three minutes old is not entered. That leaves two minutes for the error of its clock.

**Cost.** Such an order is rejected even if nobody cancelled it.

**Test.** `MassCancelOrderTest.aCopyStaysOutAfterItsCancelHasBeenForgotten`.
