# A burst of orders all waited for a venue that could serve few of them

**Found by** a model-run tester of the routing fixes. 500 default `ioc` orders waited 4.5 s for a venue of 20 messages a second that was a cent cheaper. Then 83 to 288 ended with nothing, as `no-venue`. [The wait for busy venues](e5-busy-venue-skipped.md) brought this in.

**Cause.** Claims kept the waiting orders within the venue's size, but nothing kept them within its messages. They all stopped waiting at once and drained the other venue's allowance. An order that had stopped waiting then ended at once, with 500 ms left.

**Fix.** `VenueQueues` holds the orders that wait for each venue. An order counts the venue only if its limit can serve the older ones within that order's time, and asks again at each look, so a slow queue loses its newest orders one by one.
An order with nothing else to take waits on, until 100 ms before its time is up. It then ends as `venue-unavailable`.

**Cost.** An order behind a long queue pays the next price, even if the orders ahead are cancelled later. The queue is judged by the configured limit, so it is too long for a venue that really allows less.

**Tests.** `BusyVenueTest`. Its `anOrderWhoseTimeRunsOutTakesWhatThereIsOrSaysWhyNot` held that an order gives up with 500 ms left, and now expects that at 100 ms.
