# A plain cursor hears of no loss that no venue saw

This was open in 0.6.0, as described below. [The wait after a long outage](../long-outages.md) now gives the gap, unless the backup is under 30 s old.

**Found by** a model-run reviewer of changed tests.

**How it shows.** A trader's stream is away while an order is confirmed that gets no child. A restore loses that order. The stream resumes with no gap, so the program may go on waiting for the order.
Nothing has traded, and the stream skips nothing that the cluster still has. A cursor that had heard of the order does get a gap.

**Cause.** The routers' disks, the venues' lists and the cursor are the same as after a power cut at the moment of the backup, when nothing was missed.

**Why it is left.** FIX sessions are told of a gap after either. Doing so for every cursor takes one line in `OrderStream.doubtsStartsAfter`, but each power cut would then tell every drop copy, falsely, that it lacks orders, and raise `StreamGap` in every Python program.
A right answer needs the reader to say what it has had confirmed, which is a new part of the API.

**Test.** `StreamGapTest.soIsOneIfTheBackupIsOnlySecondsOld` is marked as expected to fail. The tests beside it hold the rest.
