# A child that was reduced by hand at Kalshi quarantined the venue

**How it showed.** A resting child of 100 was decreased to 40 on Kalshi's site, and the 40 filled. Kalshi called it executed, which contradicted its size.

**Cause.** Only lists told the router of a child's whole size. The stream's news of the decrease was passed on as an ordinary report.

**Fix.** The adapter reports a smaller whole size before any other news of the child, from the stream, from a query, or from the answer to a cancel. The router then ends the order, as for any reduction by hand. It goes by the sizes and not by the stream's `Decrease`, which can be missed.

**Test.** The first two of `KalshiRulesTest`.
The case that first showed it on real processes sells into the child a second after the decrease, and the router has now cancelled it by then. A copy that holds the router's cancel back until that sale fails on 0.6.0 with the same quarantine, and passes now.
