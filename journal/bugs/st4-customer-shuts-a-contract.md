# One customer's order shut a contract for the whole desk

**Found by** a model-run tester.

**How it showed.** A customer bid 0.80 for one contract on one venue while another offered 0.50. Both listings were barred as crossed until an operator confirmed them.

**Cause.** `CrossedListings` subtracted only the desk's own book. Customers' children on a venue that tells accounts apart are kept beside it.

**Fix.** [One market](../one-market.md) subtracts both. A bar is logged only on sure prices.

**Cost.** None measured.

**Test.** `OneMarketTest.aCustomersBidBarsNoListing`.
