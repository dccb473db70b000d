# A resting child that was lost hid its venue from every colleague

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** A sell of 1 was lost on its way to a `none` venue. Twenty seconds later a buyer paid $710 elsewhere, for $515 there.

**Cause.** A child that has no answer cannot step aside, and counted as resting.

**Fix.** A taker passes such a child if the book shows nothing at its price, and the venue keeps the desk's orders from trading with each other.

The first fix still asked for the time of a cancel, so it left out orders with `workForMs: 0`. A second tester found that.

**Cost.** If the child arrives just then, the venue cancels one of the two. On a venue with no such rule, or while another firm shows that very price, the size stays hidden.

**Test.** `OwnOrdersTest.aTakerPassesALostChildOnlyIfTheBookShowsThatItIsNotThere`.
