# Streams whose readers stalled filled a router's direct memory

**Found by** a model-run tester who checked clients' records against the promises.

**How it showed.** Traders opened their 64 streams each, and stopped reading. With 3,200 streams and a heap of 512 MB the router halted. With 9,920 and 2 GB it hung.

**Cause.** A stream's budget counted only what it had not yet written. Each socket's own queue held 256 KiB more, and a stream of books 64 KiB, in no budget.

**Fix.** `UnsentFrames` charges a frame from its flush until the kernel has taken it, for both kinds of stream. That budget is an eighth of the heap's size, and a 32nd for one user. A stream that is over it is dropped at once.

**Cost.** Such a reader gets no close code, which could only queue behind its frames. Each frame has a callback, and each batch one or two tasks. That was not timed.

**What stays.** The pongs of a client that pings and never reads are bounded only for each socket.

**Test.** `OrderWebSocketTest`: `framesThatASocketHasNoRoomForCountUntilTheyAreReadOrDropped` and `pastTheBudgetForSuchFramesOnlyAReaderWhoLagsIsDropped`.
The second fails when frames are not charged. The tester's script now passes at both sizes. Direct memory peaked at 268 MB and 934 MB, about four times the budget and half of the limit, probably because a few frames keep whole chunks of Netty's pool.
