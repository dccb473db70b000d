# The fills of many children were never read after an outage

**Found by** a model-run tester of the core, as what the fix of the kill switch's repeated fills left open.

**How it showed.** 200 children each filled 500 times while the session was down. Each logon asked about them all, the answers passed the venue's 4 MiB of unsent output, and it hung up.

**Cause.** Unanswered queries were bounded by their count, 2,000, and one answer can hold 1,024 fills.

**Fix.** `AnswerWindow` also bounds the fills that unanswered queries could bring, at 16,384. A query counts for the size that may have filled unheard, and at most for the expected length of an answer.
That starts at 1,024 with each logon, falls with each short answer, and jumps to the length of a long one. A child that was written on this connection counts only for what it is known to have filled, so takers are not held up.

**Passed over.** Counting every query at its worst is a hard bound, but would read a cancelled book of large children 8 at a round trip for good. With an estimate, a run of long answers after thousands of
short ones can still overrun a session once. The next logon asks about those children first, 16 at a time, so it gets through.
The first version let a full window fall back on the trickle for a silent venue. That has a burst of 20, so 36 long answers could still be due at once.

**Cost.** After a logon, queries about large children start at 16 a round trip (8 for sweeps) and double from there.

**Test.** `ManyFillsTest.theFillsOfManyChildrenAreAllFetched`, in none of whose three cases a session now drops after the outage, and `OneChildsTroubleTest.afterALogonQueriesLeaveOnlyAsFastAsTheirAnswersProveShort`.
