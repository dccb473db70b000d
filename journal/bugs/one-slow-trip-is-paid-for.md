# Orders paid for speed for 10 s after one slow trip

**Found by** a lead from a model-run tester. We reproduced it on simulated time.

**How it showed.** A quiet venue took 60 ms over one child. Two seconds later, an order with `payForSpeed` still paid 0.52 elsewhere for its 0.50, though it would have answered at once.

**Cause.** Such orders go by the last 10 s of trips, which can be a single one. The probe that times a slow venue again went by the quickest tenth of all trips, so it saw no need.

**Fix.** Once an order has paid for speed, the probe also goes by the recent trips of that order's venues. A first version always did so, and added queries in nine test cases in which nobody pays for speed.

**Cost.** Up to two spare queries a second at a slow venue, while orders pay to avoid it. Orders still pay until the first probe is answered.

**Test.** `PayForSpeedTest.oneSlowTripIsPaidForOnlyUntilTheVenueHasAnsweredAQueryQuickly`.
