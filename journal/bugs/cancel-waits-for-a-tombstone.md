# A cancel by a refused name was refused for want of a tombstone

**Found by** a model-run tester of the ledger's limits.

**How it showed.** Once a trader's share of tombstones or the shard's was used up, a cancel that named its order by a refused replacement got reason 4, and the order filled.

**Cause.** Such a cancel first keeps out any new order that was given the same name, and it failed if that did.

**Fix.** It goes on to its order. Only the answer "unknown order" needs the tombstone.

**Cost.** While there is no room, a held-up order that another engine gave that name can still enter. The cancel's report names the order that it ended.

**Test.** `RefusedNameTest.aCancelByARefusedNameNeedsNoRoomForATombstone`.
