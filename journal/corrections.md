# Corrections, and what an operator's word may rest on

## The problem

Three faults had one root: the ledger knew only fills that add, on orders that are open.

- An operator settled a resting child of 1,000 by a wrong id. It stayed live, the order routed again, and the venues filled 2,000.
- An operator recorded 60 under an id of their own. The venue reported the same 60 later, and the order showed 120 of 100.
- A venue took back a fill of 40, and nothing changed.

## Where a correction lives

| Option | Why not, or why |
|---|---|
| Change the fills | Every client that has seen `filled` only grow, and a final order never change, would break. |
| A separate table of corrections | Streams, cursors, lists, FIX and exports would each need a second source, merged by version. |
| **On the order, which takes a new version** | Everything that carries an order carries its corrections, and a resumed stream needs nothing new. |

An archived order comes back into the ledger inside the command that corrects it, with the archive's position, so replay needs
no archive and a stale copy is refused.

The first plan kept only an order's newest version among the finished. That breaks holdings: a replica that installs a snapshot
would never store the first version, and one that copies holdings from a peer cannot tell whether they count it. So every final
version stays in the series until it is evicted, and each adds only its own change (`Order.netYesSince`). The cost is one more row
of the whole order for each correction, which would be quadratic for a large order whose fills were all busted one by one.

## Matching an operator's fills

An operator's ids need not be the venue's. The first design kept, for each settled child, the venue's executions that had been
absorbed. That state either changes a final order with nothing to show for it, or outlives the order somewhere else for good.
Cumulative size needs no state: a late fill is what the venue's total has beyond what the child has booked, taken from the last
executions that the order does not show.

A status answer comes in pages of eight fills, and the first version took the excess from the first page: the right size under
the wrong id and price. A place on each page would be exact, but every adapter would have to supply it. The leader now gathers the
pages until their fills add up to the cumulative size, and orders them by the venue's time. Fills of one microsecond keep their order of
arrival, so pages that also overtake each other can still swap those.

Reconciliation paired fills by id, and so failed for good on an operator's id. Recording the venue's id on the order would change a
final order with no correction to show. The export now marks the child, and both sides are compared by size, value and fees.

## Keeping the venue's words

Matching by cumulative size, above, was the wrong choice. It kept only its conclusions, and each report was judged against those. A child
filled 30 at 0.40 and 20 at 0.50, an operator gave the first, and the venue busted the second: the bust came off the operator's fill, and the cost
was 14.00 for good, not 12.00. Of 3,492 orderings of such reports, 514 ended wrong. The tests had compared only sizes. An operator's wrong price also
stayed whenever the venue had several fills.

| Option | Why not, or why |
|---|---|
| Book every fill of the venue's whole, and bust as much of the operator's | Exact, with no new state. But an operator who was right would cause a bust, an alert and a trade cancel over FIX. |
| Keep the words with the stray, until the venue has ended the child | A later bust or new price could not tell which of the operator's fills it concerns, or what fee that had. |
| Keep them in the ledger, beside the orders | They would outlive the order, or need a retention of their own. |
| **Keep them on the order, and derive what stands** | They last as long as the order. The cost is a new version of a final order with no correction to show, which the first design had refused to pay. |

`VenueFills` reads the words as sets, `FillMatching` derives what should stand, and `OperatorFills` books the difference from what stood. The totals
cannot depend on the order of reports, since no correction is an input. The list of corrections can: reports that come out of order may
move size from an operator's id to the venue's and back. A child that no operator gave fills needs no words, because each of the
venue's fills is now booked whole under its own id, where it used to be cut to the excess.

`CorrectionOrderingsTest` tries every ordering of nine stories against ten operators, by size, value and fees. Release 0.2.0's entries
lack a flag, and replay through its rule, `MergeBySize`; a checksum of its results over the same orderings was taken with that release. A child whose
operator's fills that release has corrected stays under its rule, since deriving from no words would undo its busts.

## Settling a child that is live

Refusing to settle a live child first looked at the child's last known state. That refuses a child whose venue has stalled, and
allows one whose new leader has not logged on yet. The second design asked the venue, and took silence as consent. With
every answer 2 to 3 s late, it settled a resting child after 1.5 s, and with `route` two children of 1,000 were live. No wait is long
enough, since an answer can be lost or refused. So the last word now stands while the venue is logged on, and for 2.5 s after it was last
heard. That is longer than the 2 s for which a venue can keep a new leader out, and shorter than the call's 4 s.

The audit at first left settled orders out of `desk-crossed`, because seeds failed it. They were right: the router rested against a
child that it had only been told was gone. Such a child now reserves its price. Keeping it until the venue's final word would block that price
for seven days on a venue with no finality, so there a refused cancel and a later "not found" free it. That is logged, or each new leader
would reserve the price again and recall the orders that had since rested across it.

A stricter `correction-invented` first allowed one late fill for each of the venue's fills, and failed 63 of 500 seeds. Reports that come out
of order book one fill in pieces (39, then 32 of 71, then the other 39), because each adds only its excess. The check now bounds their size.

Campaign seed 921947 failed `not-final` when the answer to a submit, 3.4 s on its way, said `working` after the stream had said `paused`. That
answer was true while its request was open, and the record gives that request's time for this reason. The audit now dates a read from its request.

Seed 820126 of `slow-venues.yaml` left a settled order 17 contracts short for over 15 s. The pause between two tries was at least twice the
round trip's 90th percentile, which held-up replies had taken to 2.9 s, against a median of 0.64 s. Two tries in a row went unanswered, and
there was no time for a third. The pause now rests on the median. An answer to an earlier try still counts, so tries may overlap.

Seed 820714 then showed a dozen such children's cancels taking all of a shard's 15 messages a second, since cancels go before queries. One child
had 23 cancels and one query in 17 s, and only an answer could end the cancels. A child now gets no further cancel until its query has left.

## Finding a bust whose report was lost

| Option | Cost |
|---|---|
| Ask about each filled child again later | A query for each child, and no delay is long enough. |
| Compare the mass status with the archive | It lists orders by when they ended, and a bust does not end one. |
| **Read the venue's list of corrections from a cursor** | One query every 2 s for each venue and shard, and a log entry only when there was a correction. |

The cursor is in the ledger and moves only after the page's corrections, so a failover reads a page again and never skips one.
At first the list took only spare queries. In campaign seed 5171, six unknown children used all 15 queries a second of a venue with
no finality, and a price correction was never found. After 2 s without a spare one, the list now takes its turn.

A correction carries its fill's figures, so it can be booked before that fill's own report has come.

## Very many fills

Merging a report scanned and copied all of the order's fills, so n fills cost n² steps, and again for each status answer.
`TradeList` shares one array and one index between an order's versions.

On real processes, 70,000 fills of one contract each then showed a fault that no test had: the status answer was 8 MB, the
venue's connection closed at a backlog of 4 MB, and the order stayed paused at 40,000 while the router asked again and again. An
answer now has 1,024 fills at most, and a query says after which cumulative size they start.

| Bound | Why not, or why |
|---|---|
| Fold fills beyond a number into one | It loses execution ids, which reconciliation and busts need. |
| Keep no more contracts at risk than there is room for fills | A hard bound, but every large order would be worked in slices for the sake of a rare one. |
| Move old fills to the archive | A hard bound. Streams, FIX and exports would all have to page through one order. |
| **Stop the order at 10,000 fills** | It loses nothing. What live children fill before their cancels land is still kept, so their size is the hard bound. |

An archived order of over 50,000 fills did not fit in the entry that would correct it, so its correction only alerted. Keeping such
orders in memory would have no bound. The order now comes back in slices, which the ledger holds, so that a new leader goes on where the last one stopped.

Each version is stored whole, so busting 10,000 fills one by one stored 10,000 copies. A large final order now leaves streamed corrections to
the venue's list, and takes a page of 32 in one version. That divides the cost and is still quadratic. Storing fills apart from their order would
end it, and the limit of about 400,000 fills in a message too.
