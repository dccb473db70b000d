# A wrong listing got the older, sound one barred too

**Found by** `ContractCommandsTest`, which failed once on crowded cores.

**How it showed.** A contract traded on one venue. A crossed listing was added within two seconds of its first price, and both were barred.

**Cause.** A leader logged its trust in a listing only every two seconds. A new leader took the two listings for added together. So did the same leader, if no order or quote had made it look at the first.

**Fix.** When a contract's listings change, the leader judges the old ones, and logs that with the change.

**Cost.** At most one more command for each such contract.

**Test.** `CrossedListingsTest.theOlderOneStaysInUseHoweverSoonTheOtherFollowsIt`. `ContractCommandsTest` no longer confirms the older listing.
