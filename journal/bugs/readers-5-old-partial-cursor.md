# An early cursor of 0.3.0 still skipped finished orders

**Found by** a model-run tester of the fixes to streams and the command line.

**How it showed.** A client took a cursor such as `-1.-e.-1` from 0.3.0, and resumed from it after the upgrade. It never heard of 40 of the 60 orders that had ended meanwhile.

**Cause.** [The first fix](g1-partial-cursor.md) read a `-1` inside a cursor as it read no cursor: from the version that the router sees now.

**Fix.** Only a stream with no cursor opens there. Nothing tells when a `-1` was given out, so that shard opens at version 0.

**Cost.** Such a cursor brings all of the trader's kept orders on that shard.

**Test.** `OrderStreamTest.anOldCursorThatLeftAShardOutIsOwedAllThatEndedThere`. It replaces a test that asserted the bug.
