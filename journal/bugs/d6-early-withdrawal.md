# Early withdrawal ended an order's work

**Found by** a model-run tester of the documents, and in the first pass.

**How it showed.** An order in a crowd took nothing in its last 12 s. Four seconds of a venue's rate limit withdrew 1,488 orders 200 s early, for good.

**Cause.** The hold `expiring` stopped all routing, and nothing lifted it. It was planned by the limit as the venue's last refusals had lowered it.

**Fix.** It is planned by the configured limit. The hold only keeps a child from resting where it would need a cancel, so the order takes, and moves to a venue that keeps expiries if one has room just then.
It is woken only by an offer within its limit, since looking at tens of thousands four times a second once [took the thread from the cancels](../venue-expiry.md#venues-that-take-none).
Once a second, the leader asks whether all withdrawn orders could rest for two more seconds at half the rates, and lets them if so.

The children that stay to the end were cancelled at the expiry, so they could always fill until the cancel arrived. They are now cancelled 100 ms before it, crowd or not, and the order takes until its end.
The time is fixed, since a standby keeps the timetable and knows no venue's round trip.

**Cost.** On a venue with no expiries, an order does not rest in its last 100 ms. A venue that really allows less than its configured limit gets its cancels late. Orders return all together or not at all.

**Left open.** A cancel that needs over 100 ms is still late: on a slow venue, or from a leader slower than planned.
The scenario `mass-expiry` was not run again on eight quiet cores. One run of an independent check's mass expiry, with 39,027 orders on three crowded cores, had no child trade after its order's expiry.
That check still fails "works until its expiry" for each order that it sees as `expiring`. The hold must stay: a venue's message limit cannot pass that many cancels at once.

**Tests.** `EarlyWithdrawalsTest`, and `VenueExpiryTest.whereNoExpiryIsKeptTheCancelLeavesInTimeAndTheOrderGoesOnTaking`.
