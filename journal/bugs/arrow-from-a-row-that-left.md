# Down from an order that had ended jumped to the newest

**Found by** a model-run tester of the clients.

**How it showed.** In the *Open* view, Delete, Down, Delete on row 4 cancelled rows 4 and 1.

**Cause.** The ended order stayed selected though hidden, and a step from no row starts at the top.

**Fix.** A step from a row that left the list by itself is refused, which stops the keyboard. Stepping from where it stood was not built: several rows may have left since.

The first fix missed a filter by status, which takes the selection away while the order is still cancelling. A second tester found that.

**Cost.** To cancel a run of orders in that view, pick each one.

**Test.** `MovedTargetTest.anArrowFromARowThatHasLeftTheListPicksNoOther`.
