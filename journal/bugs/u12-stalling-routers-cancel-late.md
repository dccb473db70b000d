# Children outlived their expiry on routers that kept stalling

**Found by** a model-run tester of the clients' record.

**How it showed.** With the routers stopped for 0.3 s in every 0.7 s, up to 10 of 12 bids could still fill after their expiry.

**Cause.** The margin before an expiry left out the leader's own delays.

**Fix.** `Lateness` measures how late the leader's timers are, and how long the cancels of expiring orders take to commit. Three times the longest delay of the last 10 s is added to the margin, up to 2.5 s. Delays of up to 50 ms add nothing.

**What failed.** Each gateway first kept a copy of the margin. A model-run tester of prices showed that the copy stuck once no order was left to expire, so short orders never rested again. Gateways now ask for it each time.

**Cost.** For 10 s after a stall, children leave venues that keep no expiries up to 2.5 s early, and an order with less to live does not rest there. A first stall, or one under a new leader, still makes a cancel late.

**Test.** `StallingRoutersTest.routersThatKeepStallingWithdrawAChildByItsExpiry` and `aShortOrderRestsAgainSoonAfterAStallOverManyExpiries`.
