# An order with many new prices stalled the export

**Found by** a model-run tester of routing, as what [an earlier fix](busts-on-a-very-large-order.md) had left.

**How it showed.** An order had 72,000 fills, 2,000 of them repriced. Its export took 31 s, and `admin reconcile` gave up and exited 1.

**Cause.** For each new price, `FillRows` netted all of the order's fills to find the old one.

**Fix.** It keeps what stands of each fill as it goes, and nets only the one that a correction names. It costs nothing.

**What stays.** Once an order has any correction, each of its updates over FIX or a stream still passes over its fills once.

**Tests.** `FillExportTest.aNewPriceCostsNoMoreOnAnOrderWithVeryManyFills` and the one after it.
