# A reduction that was never confirmed hid another firm's size

**Found by** a model-run tester of [the fix for reductions](reduction-passes-for-free-size.md). The leader was killed within a reduction's round trip, and the next order paid $707.56 for what cost $608.96.

**Cause.** The next leader cancelled the child, and marked its old size as certainly gone from the level. The venue had had only the reduced size.

**Fix.** That mark is a doubt if a reduction was unconfirmed, so the order waits for the feed.

**Test.** `SharedLevelTest.norDoesOneThatWasNeverConfirmedOnceItsChildIsCancelled`.
