# Pages took every query

Campaign seeds 71000115 and 71001930 on `99516011`, and 72000581 and 72000583 on `59e0d85b`, left orders `paused` 30 s after the last fault. In the first two, a child had filled, its report was lost, and no query about it was answered. One answer would have ended the order.

All four had five routers and a Kalshi venue that allows 15 reads a second. The adapter's routine reads take 12 or 13 of those, and a query costs two. So a shard had one query in 1.4 or 3.1 s, and its burst was a single query.

## Three causes

1. The reader of corrections took its turn every half second even where the venue lists none. It spent a query and sent nothing.
2. A page went ahead of every query. One that is not urgent was meant to take only what could be spared, which meant leaving 30% of the burst beyond the first query. Of a burst of one that is nothing, so pages took each query as it came, for ever. An urgent page that the venue never answers could do the same.
3. Urgent queries left in order. In 71000115, four filled children stood behind some forty lost ones, whose answers settled nothing.

## The fix

- Corrections are not polled where the venue lists none.
- Nothing is spare while a query waits, and no page follows another while one does. A page's patience now counts what a query costs.
- Acknowledged children take turns with the others (`UrgentQueries`).

The first two changes mended three seeds, and left 71000115 with three paused orders of four. The third mended that one. The three tests of `FewQueriesTest` all fail on `99516011`.

Once no query was wasted, `KalshiRunTest` had one refused for its rate. While answers were lost, each feed repeated its routine read of the markets every 300 ms, beyond the two reads a second that it states. Now only a read that something waits for is repeated before the next poll.

The first guess was a shard without a session, since five other seeds of that campaign failed so. It was wrong: that trouble is drawn only after the trading has ended.

Campaign seeds 71000001 to 71003000 ran on `99516011`, and 2,993 passed. A kill missed a child at a venue with too few sessions in 71000840, 71000895, 71001387, 71001655 and 71002406. Orders stayed paused in 71000115 and 71001930.
