# A reactivated Kalshi market ended its orders

**Found by** a reading of the adapter against Kalshi's documentation.

**How it showed.** Kalshi cancels every resting order when it reactivates a paused market. The router took those for cancels by hand, and ended their orders. With a router out of touch, it would have stopped the desk.

**Cause.** Only an order group or a close could explain a cancel.

**Fix.** The feed notes when each market is paused and resumed. A child that rested when the pause was heard, and ended by 5 s after it, ended as `halted`, so its order rests again. This relies on Kalshi refusing cancels in an inactive market, which its tables of REST and FIX errors imply.

**A second reading** found that only a market's last pause was kept, so a cached read that showed it again replaced the real one. The last eight are now kept, and a read starts none just after the stream has reactivated the market. That event also explains its cancels by itself, if the pause's start was missed.

**Cost.** None. A pause that the leader's router missed altogether still looks like a cancel by hand: Kalshi keeps no trace of it in the market or the order.

**Test.** `KalshiFaultsTest.anOrderRestsAgainAfterItsMarketIsReactivated` and `aReactivationExplainsItsCancelsWhateverReadsShow`.

**Since 0.7.0,** [a simpler rule](../kalshi-cancels.md) has replaced this fix and its tests.
