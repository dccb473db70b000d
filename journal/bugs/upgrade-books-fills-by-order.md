# An upgrade booked open orders' fills one order at a time

**Found by** a model-run tester of the operator's tools.

**How it showed.** A quoter's standing bid and offer had realized −20 for +10 after an upgrade from 0.4.0.

**Cause.** `Positions.begin` went by the orders' numbers.

**Fix.** Under the new rules it goes by the trades' versions.

**Cost.** A shard that 0.5.0 upgraded keeps its figures until the position is next flat.

**Test.** `BooksTest.anUpgradeBooksTheTradesOfOrdersInMemoryInTheOrderInWhichTheyCame`.
