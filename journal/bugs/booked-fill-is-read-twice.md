# A read counted a booked fill twice until its undo arrived

**Found by** reading, as what [an earlier fix](booked-fill-comes-back.md) had left.

**How it showed.** A newer restore brought back a fill of 11 that `--book` had booked. Positions read 22 until the leader had the adjustment undone, and for as long as the desk was forked.

**Cause.** Only the leader knew that a check was due, and any replica answers reads.

**Fix.** The ledger notes it whenever a booking of one of its lost fills comes, goes or is undone. Reads of positions, profits and settlements get 503 until the leader logs that each counts once. A ledger can have both the fill and its booking only if the booking reached it later, so no restore gets round the note.

**Cost.** Such reads get 503 for one archive read and one commit after each booking, and through a fork that holds an undo back.

**Test.** `BookedFillsTest.noReadCountsItTwiceWhileTheShardThatHasItBackIsStillChecking`.
