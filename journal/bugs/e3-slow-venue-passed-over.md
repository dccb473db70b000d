# E3: an order paid more to avoid a slow venue

**Found by** model-run testers, from our own docs and in a first pass. Beside a venue that had slowed to 80 ms, an order paid 0.6167 for 0.5175, or filled 1 of 400. A `workForMs` did not turn all of it off.

**Cause.** By design. `SickVenues` left a slow venue out, and the split counted its delay, its rejects and a re-route's lateness as price.

**Fix.** All of that is deleted, with `ChildOutcomes`, which measured it. No setting named any of it. A venue that has stopped answering was also left out: a share now waits for it, for up to 5 s of silence.

**Cost.** Time: see [price-first.md](../price-first.md).

**Tests.** `SickVenueTest`, `PriceFirstTest` and `BestSplitTest`.
