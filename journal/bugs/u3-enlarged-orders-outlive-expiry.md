# Enlarged orders filled after their expiry

**Found by** a model-run tester of routing.

**How it showed.** Thirty `gtd` bids had 240 children on a venue with 40 messages a second. Over a hundred filled a second after the expiry.

**Cause.** The forecast counted one cancel for each order, at the venue of its first child.

**Fix.** `Expiries.Due` holds the venue of each child that needs a cancel. The forecast, the withdrawals and the returns all count those.

**Cost.** Such orders are withdrawn early, as that many separate ones are.

**Test.** `EarlyWithdrawalsTest.everyChildOfAnEnlargedOrderHasEndedByTheExpiry`.
