# One trader's slow streams ran a router out of memory

**Found by** a model-run tester of limits.

**How it showed.** A trader with 350,000 fills resumed 64 streams and read them slowly. The router ran out of a 1 GB heap.

**Cause.** A stream fetched its next page while 5,000 orders or fewer waited, whatever they weighed, and no budget counted them.

**Fix.** A page is fetched only once less than 1 MB waits. What a stream could not write counts in a `StreamBacklog`: a reader's streams share a 32nd of the heap, and all readers' an eighth. A stream that would grow while others fill either share is closed with 4429. FIX sessions have a budget of the same size.

**Cost.** A trader who resumes many streams with long histories at once has some closed, and must resume those later.

**Test.** `OrderWebSocketTest.noPageIsFetchedWhileAFewLongOrdersWait` and `oneTradersStreamsTogetherHoldOnlyTheirShareOfTheHeap`, and `StreamBacklogTest`.
