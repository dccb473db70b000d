# A few slow readers closed everyone's streams

**Found by** a model-run tester.

**How it showed.** While five traders filled the streams' budget, a sixth's resume was closed with 4429.

**Cause.** Each could take a quarter of the budget, so four could take all. The same held for unread answers and requests.

**Fix.** Each may take a quarter of what the others leave. Dozens of slow readers can still fill it, since a last charge may pass its limit.

**Cost.** A trader's limit is lower while others hold much.

**Test.** `StreamBacklogTest.readersWhoTakeAllThatTheyMayLeaveRoomForAnother`. It was not rerun on real processes.
