# A short order went whole to a venue that had to refuse it

**Found by** a model-run tester of the routing fixes. With `workForMs: 300` and a `deadline` venue 200 ms away, an order filled nothing, although a quick venue had all of it. The fix that ends a child with its order brought this in.

**Cause.** The end is put on the venue's clock as last heard, which is a trip behind. So the child needs a whole round trip of the order's time, and the split did not ask whether it had that.

**Fix.** Orders, quotes and moves count a venue only if `VenueExpiry.mayTake`. It goes by the tenth percentile of the round trips, or the last trip if that was quicker, so that one stall does not shut a venue out.
Trips bind for a minute only, since a venue that gets no child could never show that it has become quicker.

**Cost.** The child in the example would in truth have arrived in time, and its order now pays the dearer venue's price. Adding half a round trip to the end would win that back, but would let a child trade late on a link that is slower one way.
After a minute with no trip, one order can still be spent on the far venue.

**Test.** `FarVenueTest`. `ChildEndTest.aSlowVenuesDeadlineEndsWithTheTimeToWork` sent a 300 ms order to a venue with a round trip of 4 s. Its trip is now 280 ms, with the same assertion.
