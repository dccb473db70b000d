# E5: a venue that was out of messages was skipped at any price

**Found by** a model-run tester of prices. A third of a hundred orders paid 0.71 for 0.5175, with a minute to work. Their quotes and explanations still counted the cheap venue.

**Cause.** An order planned only on venues that were ready, and waited only if it had nothing else. The survey used another test. One queued cancel was enough to make a venue unready.

**Fix.** Both use `Liquidity.counts`. A leg on a venue that is busy, logging on or slow waits, and claims its size, so no more orders wait than the venue has size for ([nor messages](routing-8-crowd-waited-for-busy-venue.md)). The rest of the order goes on.
Shortly before its time is up, the order takes what there is. The same holds for 2 s after a feed breaks.

The first version sent a tie to the busy venue, and a thousand orders waited for nothing. `AdmissionTest` showed it. A tie now goes to a venue that is ready.

**Cost.** Where the cheapest venue is short of messages for long, orders take seconds. `workForMs: 0` and `venues` avoid that.

**Tests.** `BusyVenueTest`, `BrokenFeedTest.aShareWaitsForTheCheaperVenuesFeedToComeBack` and `BestSplitTest`.
