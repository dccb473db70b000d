# Exports by a cursor

**The problem.** Exports selected by the venue's time. A bid filled while its venue was cut off. The export of that span, taken before the venue was back, answered 200
with no row, and the next span began after the fill. A nightly job lost the trade.

| Option | Outcome |
|---|---|
| Select by the time of booking | Not built. It changes what 0.4.0's `from` and `to` mean, and `reconcile` needs the venue's time. |
| Refuse a span that may yet grow | Built. It cannot be exact: nothing shows that a report was lost on a live session, or that a bust is on its way. |
| A cursor of each shard's version | Built, and it is the cure. Every fill and correction already carried the version that booked it, so nothing new is stored. |

## The cursor

An export first asks each leader how far it has committed. That is the next cursor, so it can go in a header. It then reads the open orders and those that finished after the old cursor,
and keeps the rows between the two. A cursor from before a removed or lost order gets 409, since the export would have a hole.

Orders are stored as they finish, and the last to finish may hold the first fill. So no row can leave until all have been read. Three ways to sort were weighed, and only the last was built:

- A cap on rows, with a cursor part-way, reads the whole backlog again for each part.
- A window that reorders nearby rows has no bound while orders rest.
- Sorted runs in a temporary file, merged as they are sent, take about 1 MB of memory at any size. The merge also drops an order that was met twice.

On three routers, fourteen exports taken in turn from each during 9,000 fills had every row once. One export of all 9,000, which is 1.7 MB and so uses the file, took 0.42 s.
Larger exports were not measured.

## The span

The leader calls a span whole once its end has passed on the venues' clocks, and each child from before that end has been heard of on a session that has spoken since.
An idle venue speaks once a second, so the export asks again for about two seconds before it answers 503. One that ended at the present moment took 0.77 s.

An end over a minute ahead is taken to mean "so far". Refusing it would break programs that ask for today's fills by giving tomorrow's midnight, and they are not misled.

**Tests.** `SuccessiveExportsTest`, `ExportReadsTest`, `FillExportTest`, `BookingSorterTest`.
