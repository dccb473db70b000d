# Cancels were dropped when their HTTP connection closed

**Found by** model-run testers of clients and of a first pass over all parts.

**How it showed.** Cancels in a batch, or pipelined behind another request, left their orders working if the client hung up at once.

**Cause.** A batch was abandoned whole while its key was being confirmed. Vert.x discards the requests that it has queued when the channel closes.

**Fix.** `RequestFeed` keeps the channel open after the client's close or reset, until all that it sent has been passed on. Reads, submits and amendments are skipped then. A batch's cancels need neither a client nor a place. Decoding the leftovers apart from Vert.x was weighed, and would have needed a second router of paths.

**Cost.** What a client sent beyond its budget of unread bytes, a thirty-second of the heap, is still dropped when it hangs up. So is whatever it sent behind an export that it half-closes and never reads.

**Test.** `PipeliningTest`.

**A lead** said that a batch of cancels can get 429 or 503 for want of room. That had the same cause, and `PipeliningTest.aBatchsCancelsNeedNoRoom` shows that it no longer does.
