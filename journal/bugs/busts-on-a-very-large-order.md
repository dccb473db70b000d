# Busts on an order with very many fills deposed leader after leader

**Found by** a model-run tester of the fixes to children. Letting an order grow past 10,000 fills brought it in.

**How it showed.** 1,000 busts on an order of 70,000 fills caused eight elections in a minute.

**Cause.** Each correction netted all of the order's fills, on every replica's thread.

**Fix.** It nets only the fill that it names.

**Cost.** None. A correction still scans the order's earlier corrections.

**Test.** `LongLifeTest.aBustCostsNoMoreOnAnOrderWithVeryManyFills`.
