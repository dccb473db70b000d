# A bust after a retirement hid a short, or erased a day's row

**Found by** a model-run tester of the desk's books.

**How it showed.** A flat contract was retired and its purchase busted. The venue held −100, and the desk showed nothing. A paid contract's name was also freed soon after a bust, which took that day's row away.

**Cause.** Any booking in a retired contract went straight into the lasting total. A name was freed by the time of its retirement alone.

**Fix.** A retired position comes back out of the total for each booking, and retires again only if nothing in it is unpaid. Operators may adjust a retired contract. Its name is freed once it has no position and its last booking is older than the orders kept.

**Cost.** A name stays taken until an operator has taken such size out.

**Test.** `BooksTest.sizeThatALateBustLeavesInARetiredContractShowsUntilItIsTakenOut`, `RandomBooksTest` and `StatementTest.aLateBookingKeepsARetiredNameForAsLongAgainAndUnpaidSizeUntilItIsGone`.
