# One market, or many, stopped Kalshi's whole feed

**Found by** a reading of the adapter against Kalshi's documentation.

**How it showed.** A market whose tick, payout or book could not be read closed the feed at every connection. So did error 27, which Kalshi sends for subscriptions that come too fast, and the adapter sends one for every 100 markets.

**Cause.** Every exception and every error frame ended the session, though a new one would meet the same.

**Fix.** A market that cannot be read counts as paused, or as closed with no result, and the log says why. So does one whose book gets a change that cannot be read, or that takes a level below zero, until the snapshot that is asked for a second later. A subscription that came too fast is repeated after half a second. The simulated venue now takes 20 a second, since Kalshi does not publish its limit.

**Cost.** A market whose snapshot cannot be read stays paused until the next connection.

**Test.** `KalshiFeedTest.aMalformedMarketStopsNoOther`, `aMalformedChangePausesOnlyItsMarketUntilANewSnapshot` and `aSubscriptionThatCameTooFastIsRepeated`.
