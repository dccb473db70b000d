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

A later run had three shards, and leaders that were killed or paused every 10 to 20 s. Three readers took 10 to 369 exports each from any router. Together they had each of 356,822 rows once,
with 3,484 busts and 6,628 new prices among them, and the sums agreed with the venues' records for every execution.

### After a restore

The first guess was that a cursor from the lost part would be ahead of the restored cluster, which was refused. It never is, since each term starts its versions from the clock.
So the cursor was taken, the restored shard booked a resting child's fill again under a new version, and the export had that fill twice.

| Option | Outcome |
|---|---|
| Refuse every cursor from before a declared loss | Not built. It stores nothing new, but a lost fill alone declares no loss. |
| Keep the ranges of versions that each term skipped | Built. A history never has a version in one of its own gaps, so the test is exact. It costs two numbers for each of the last 1,000 terms. |

## The span

The leader calls a span whole once its end has passed on the venues' clocks, and each child from before that end has been heard of on a session that has spoken since.
An idle venue speaks once a second, so the export asks again for about two seconds before it answers 503. One that ended at the present moment took 0.77 s.

An end over a minute ahead is taken to mean "so far". Refusing it would break programs that ask for today's fills by giving tomorrow's midnight, and they are not misled.

**Tests.** `SuccessiveExportsTest`, `ExportReadsTest`, `RestoredBackupTest`, `FillExportTest`, `BookingSorterTest`.
