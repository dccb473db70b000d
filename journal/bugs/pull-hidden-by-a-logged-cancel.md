# A pull is undone if the log explains all its cancels (a limit)

**Found by** a model-run tester of recovery, on real processes.

**How it showed.** A shard's only order was amended while its venue was away, and all routers stopped. One came up, pulled the child, and was killed. The other two rested the order again, and it filled 20, in two runs of two.
With no amendment they reported lost history, and the order ended.

**Cause.** The amendment's cancel was in the log. Only the dead router knew that the one which reached the venue was the pull's.

**Why it stays.** The two that are up have the same logs and hear the same from the venue, whether the old leader's cancel arrived or a pull's. A shard with no child at all is the same.
To be safe in both cases they would have to stop after every loss of a majority until the third is back, or an operator speaks. That gives up trading through the loss of one router, and was not built.
One other pulled child stops the shard, and so does the return of the router that pulled. The runbook says to run `admin kill desk` if it is down.

**Test.** `CancelLogTest.aPullGoesUnnoticedIfItsOnlyChildWasAlreadyBeingRecalled` shows this limit.
