# A FIX session that was newer than the backup heard of no gap

**Found by** a model-run tester of streams.

**How it showed.** An engine first logged on after the backups, and rested a bid, which a restore lost. Its next Logon got no News, so the bid still looked open.

**Cause.** The checkpoint was lost too, and a stream with no cursor is owed no gap.

**Fix.** An engine whose numbers go on, and that has neither a checkpoint nor a cursor, gets a `gap` for each shard.

**Cost.** A new engine whose first Logons failed can get that News once, with nothing missing.

**Left.** With no checkpoint, a Logon that resets looks like a new engine's, and gets no News. Nor is the News sent again if the connection breaks before it is read.

**Test.** `GapNewsTest.soIsAnEngineThatGoesOnWithASessionThatHasNoCheckpoint`.
