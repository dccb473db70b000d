# Restored routers that had been retired traded as a cluster

**Found by** a model-run tester of the docs. The runbook said to restore retired routers too, and the page on growth forbade it. Three that booted first traded on their old placement, and one order filled 200 of 100.

**Cause.** Nothing on a restored disk says that the shard has moved since. The same holds for a move between routers that are all still in use.

**Fix.** Every router tells its placement when a link opens. A recovery whose log may be old waits until fewer than a majority of the shard could be among the routers that have not. The runbook now agrees with the page on growth.

**Cost.** After a power cut of all, a shard of three needs all but one of the routers that do not hold it. An operator can vouch for going on without them. It later came to need [all](survivor-boots-late.md).

**What stays.** Routers that are restored with a file from before the others were added must [be told](retired-routers-with-an-old-file.md).

**Test.** `MoveTest.routersRestoredFromBeforeAMoveWaitForWordFromTheOthers`.
