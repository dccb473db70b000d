# The lapse of a large book's lease stalled each leader in turn

**Found by** a model-run tester (LI1), on real processes.

**How it showed.** 200,000 orders named one lease, and its renewals stopped. After 158 s none had been cancelled, and leaders had stalled 22 times.

**Cause.** `TraderOrders` built its index by lease at a trader's first lapse, in one command. It walked the orders newest first, and each insertion moved a whole sorted array.
The leader was deposed before the entry left. Its successor had no index either, and did the same.

**Fix.** The index is kept from an order's entry, and a copy of the table shares it until either changes it (`NumbersByKey`). No lapse visits a book.
A position's list of closes had the same kind of fault: each close copied all of it. It now uses the same class.

**Cost.** A leased order takes 16 more bytes, and one insertion and one removal. Other orders pay nothing.

**Tests.** `LargeBookTest.aNewLeadersFirstLapseVisitsNoOrder` and `aCloseEntersWithoutCopyingTheOtherCloses` count the bytes that the step allocates at two sizes.
