# A vouch for an unproven placement served one router and stopped nothing

**Found by** a model-run tester of the recovery fixes. After a power cut of five routers, the two with no replica stayed down. It took two vouches to open the shard, and it then traded at once, although the command said that it starts stopped.

**Cause.** The wait for word of the placement was checked before, and apart from, the other objections. So its vouch raised no loss warning, and that warning is both what tells the peers and what turns on the kill switch.

**Fix.** It is an objection like the others, and going on without those routers is a loss that names them.

**Cost.** That vouch now cancels open orders and needs `admin unkill desk`, as every other does.

**Test.** `MoveTest.routersRestoredFromBeforeAMoveWaitForWordFromTheOthers`, which now vouches once and looks for the warning.
