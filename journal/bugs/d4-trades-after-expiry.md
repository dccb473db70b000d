# Children traded after their order's expiry, on venues that could stop them

**Found by** model-run testers of the documents and of the record, and in the first pass.

**How it showed.** A `deadline` ran a second past the expiry. A whole second was rounded up for a short order. A child that took carried no expiry, and filled 7 s late on a stalled venue.

**Cause.** Each of these had a tolerance of its own, chosen so that the order would not lose time.

**Fix.** `VenueExpiry` works out one end, from `expireAt` or a given `workForMs`, and derives the deadline and the expiry from it, always rounding down. A venue's clock that seems behind is no longer
taken to agree, however little. An order rests only where its child would arrive before its expiry. If a child ends before its order, the order gets the size back and goes on taking; in a crowd, 200 a second do.

Some venues run an expired order as immediate, so a taker's expiry is a guarantee of its own, `withImmediateExpiry`. An adapter or a bridge for 0.3.0 does not claim it, and is sent what it always was.

**Cost.** A venue's clock is known only less the trip from it. So on a venue of whole seconds, an expiry at a whole second now usually ends the child a second early.
A child that is sent in the last moments of a `workForMs` can be refused where it used to fill.

**What has no fix.** A taker that is held up on its way to a venue that keeps neither a deadline nor its expiry. A cancel cannot overtake it.

**Tests.** `ChildEndTest`, `VenueExpiryTest`, `SendOnceTest`, and the adapter contract. Three older tests held the tolerances, and now hold the rule.
