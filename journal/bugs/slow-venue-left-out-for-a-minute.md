# A quiet venue that had been slow was left out for a minute

**Found by** a model-run developer, as a cost of the fix that keeps short orders from a far venue.

**How it showed.** A venue took 400 ms for a few trips and then recovered. For a minute, orders with `workForMs: 150` went to a dearer one.

**Cause.** Only a child or a query about one measured a trip, and those orders sent the venue neither.

**Fix.** `TripProbe` asks about the last child every 500 ms, while the venue is quiet and its trips were over 50 ms or clearly worse than its best. The answer can only lower the trip that orders go by.
Were it counted like any other, a venue whose status service is slower than its engine would seem far for good. So trips still lapse after a minute, and the probes stop with them.
Whether a child may rest now goes by the same trip. It went by the median, which stayed slow until 128 more trips had been made.

**Cost.** Up to 120 spare queries from each shard after a venue falls quiet. A venue is still left out until the next probe is answered, and for the minute if only its queries stay slow.

**Test.** `FarVenueTest.aQuietVenueThatWasSlowIsMeasuredAgainWithinSeconds`. It replaces a test whose venue answered no query, and so could pass only if trips lapsed sooner.
