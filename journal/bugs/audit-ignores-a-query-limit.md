# The audit ignores a venue's limit on queries

**Fixed.** It was a false alarm of the audit. The router was right, and no wrong trade was made.

At `810f464c`, campaign seed 921598 fails with `price-passed-over`. A sale of 131, with 400 ms to work, filled nothing while birch bid for 143 at 0.69.

## What happened

Cedar takes 15 queries a second in this seed, and the desk keeps to 97% of that. The seed was played again with a print of that queue, and had the same fingerprint. Times are in seconds, as the records give them.

| Time | Event |
|--:|---|
| 3.635 | The order's only child takes all 131 to cedar. |
| 3.657 | Cedar rejects it as unavailable, and a fault withholds that reply. Only a query can now free the size. |
| About 3.78 | The router stops waiting for the reply, and queues a query behind four others. |
| 3.810, 3.879, 3.952, 4.019 | Cedar gets those four, at the pace of its limit. Each is the first about its child. |
| 4.034 | The order's time is up. |
| 4.085 | Cedar gets the query, which had waited 283 ms in the queue. |
| 4.108 | The order ends unfilled. |

Sending the size to birch before the answer could have overfilled the order. Asking sooner would have passed cedar's limit, or taken the turn of a child that had waited longer.

The first guess was the hung disk or the router that was cut from its venues. The log counts those from the start of traffic. In the records they begin at 4.385 and 6.324, after the order had ended.

## Why the audit objects

It excuses size that stays with a child until the other venue is out of reach, which here was 3.824. But `TiedSize.toldAt` takes a vague reject to be settled one status lag and one round trip later, at 3.757, whatever the limit on queries. `TiedSize` has not changed since 0.6.0, whose audit reports the same violation in these records.

## The fix

Two simple excuses were too wide. `VenueFacts.shortOfQueries` starts at a fifth of the limit, and would excuse a router that was merely slow to ask. A count of the venue's queries would excuse one that wasted them, or kept one child waiting.

`QueryLines` needs nothing but the venue's record. It lets a query wait only while the venue gets queries at four fifths of its limit or more, and each of those is the first about an older child.
The record of seed 921598, played again at `524f0177b`, fails with that commit's audit and passes with this one.

**Test.** `PriceCheckTest.soDoesAnOrderWhoseQueryWaitedForItsVenuesLimit` has lost its mark. Four controls must still be caught: queries to spare, three quarters of the limit, a repeated query, and a younger child's.
