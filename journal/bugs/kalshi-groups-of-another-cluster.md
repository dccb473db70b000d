# Two clusters on one Kalshi account could delete each other's groups

**Found by** a reading of the code.

**How it showed.** A session whose name had the same hash deleted a group in which our child rested. That passed for a cancel by hand.

**Cause.** A session knows its groups only by one of 50,000 limits, and saw only its own orders in them.

**Fix.** It never deletes a group in which it has seen another's order.

**Cost.** Such a session can still delete the other's unused group. The next child is then rejected, and a new group is made.

**Test.** `KalshiFaultsTest.anotherClusterDeletesNoGroupThatOurChildrenRestIn`.
