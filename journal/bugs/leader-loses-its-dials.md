# A leader that could no longer dial kept the lead until it was full

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** Its outgoing connections to its peers were dropped, while theirs to it carried Raft. After 200,000 orders it refused every one.

**Cause.** It heard no other archive, so it could evict nothing. Only the start of a term checked that it could dial.

**Fix.** A leader that has not heard a majority of the archives for five seconds passes the lead on.

**Cost.** It can be elected again, and then costs another handover.

**Test.** `UnfitLeaderTest.aLeaderThatCanNoLongerDialPassesTheLeadOn`.
