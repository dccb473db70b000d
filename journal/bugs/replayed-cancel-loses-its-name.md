# A replayed cancel was refused if it had crossed a refusal

**Found by** a model-run reviewer of changed tests, with the tests' fake cluster. It came with [the new rule for refused names](refused-name-outlives-its-refusal.md).

**How it showed.** A cancel named a replacement whose refusal its engine had yet to read, and was never saved. The next session asked only for the cancel again, which got reason 0. The order went on working.

**Cause.** The checkpoint had passed the replacement, which alone gives the name its meaning.

**Fix.** The checkpoint stays before the first request through which a change was traced, until that change is saved or its refusal is read.
A first version held it only for an unanswered cancel. A model-run tester then lost a cancel behind two refused replacements, on real processes, in three runs of three.

**Cost.** A replay is longer by the chain. With no bound, that tester saw 1,967 messages replayed for a quoter whose replacements always overlapped. So a chain is followed through 100 requests, and a cancel behind more refusals than that can get reason 0.
The bound first counted all the session's messages, and another tester lost a cancel behind 14 refusals amid other traffic.

**What is left.** A cancel that got reason 4, and is sent as a new message once the refusal has been read, gets reason 0 with the order's name. By then it is byte for byte a cancel of a new order that took the name.

**Test.** `CrossedRefusalTest`. The tester's script passed after the fix.
