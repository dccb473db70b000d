# A `gtc` order was cancelled at 10,000 fills

**Found by** a model-run tester of the docs. A model-run developer added the pause at 5,000 children that have each filled something, which no operator could lift.

**Cause.** An order holds all its fills and their children, so both had a fixed count, however much memory was free.

**Narrowed, not closed.** One bound in bytes replaces both counts. Past 10,000 fills or 5,000 children, an order goes on while it weighs under 1/128 of the heap, at most 16 MB, and its shard is within its budget.
With the default 2 GB that is about 83,000 fills, or 37,000 children with a fill each. With 512 MB it is about 21,000. The order then ends as `fill-cap`, so that its trader can send the rest, and never pauses for good.
The share is small because each answer and each stream holds the whole order as text. It was first 1/256, on the wrong belief that the default heap is 4 GB, and the staged case failed on its 512 MB. The ledger's ceiling on children goes with `LedgerRules.FROM_0_4`, and so does the 409 for an amendment at 4,900.
Finding a child in a trimmed order was a scan, which would have made an export quadratic. It is now a binary search.

**Why a bound remains.** Moving old fills to the archive was worked through against the code, and not built:

| What needs every fill of an open order | Why |
|---|---|
| The ledger | It knows a repeated fill by its id, and a venue with no list of corrections repeats them all in each answer. A child that still rests can own all the fills. The ledger may not read the archive. |
| Reads and streams | The API promises that `fills` only grows and adds up to `filled`. Paging it breaks every client that was written for 0.3.0. |
| FIX | A logon with a reset reports an open order from its beginning, from one state of it. |
| The archive | It holds final orders only, and retention would remove the first part of one that still rests. |

No small change lifts the bound. A larger share only moves it, and merging fills loses the ids by which repeats are known and busts are booked. Some bound is forced for as long as one answer must hold every fill.
The order's end is honest: it says `fill-cap`, loses no fill, and can be sent again.

**Orders with over 6,000 children** were a tester's lead. With real routers in virtual time, orders with 6,501 and 30,001 children that had each filled went through a takeover, a restart, the archive and a bust, and nothing failed.
`ManyFillsTest.anOrderWithAChildForEachFillOutlivesATakeoverAndIsCorrectedInTheArchive` keeps the smaller one.

**Cost.** A stream of whole orders sends up to 16 MB for each change of such an order. Small updates do not.

**Test.** `LongLifeTest`'s last two, and `ManyFillsTest.anOrderThatTheHeapHasRoomForRestsOnThroughATakeover`. `everyFillIsFetchedAndTheOrderStops` there shows the limit.
