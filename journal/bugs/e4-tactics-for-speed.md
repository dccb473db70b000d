# E4: the other tactics for speed overran their bounds

**Found by** a model-run tester of prices. An order paid $705 where $528 was on offer, and a quote left out size behind a colleague on a slow venue.

**Cause.** A child's price reached as far as the next best venue's, judged without the size behind colleagues, plus a slack that was bounded for each child and not for the order.
Stepping aside charged for a cancel's round trip, in quotes too, and a later round did not wait for one if anything else was on offer.

**Fix.** Deleted: the horizon, the slack, the reach, the extra size, the margin on claims, the charge for a cancel, and `Shortfalls`, which switched them on. A child is aimed at exactly what it wants.
Quotes and orders share one split.

**Cost.** More rounds, and more children that miss: see [price-first.md](../price-first.md).

**Tests.** `PriceFirstTest`, and `OwnOrdersTest.aLaterRoundReachesBehindAColleagueToo`.
