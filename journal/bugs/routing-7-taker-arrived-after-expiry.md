# A child was sent although it had to arrive after the expiry

**Found by** a model-run tester of the routing fixes. A `gtd` order with 120 ms to live took on a venue 200 ms away, and filled 85 to 91 ms late.

**Cause.** A child was held back only once the end had passed. Nothing allowed for its trip.

**Fix.** Half a round trip is allowed for when the order plans a taker, when it places a resting child, and again when the child is written. [The trip is judged cautiously](routing-2-short-order-sent-to-far-venue.md).

**Cost.** An order does not use a venue in the last trip of its life. A child can still be late by as much as its trip exceeds the venue's quicker ones, or if no trip of the last minute is known.

**Test.** `FarVenueTest`.
