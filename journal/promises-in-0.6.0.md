# What became of 0.5.0's weaker promises

A reading of 0.5.0's manual found 24 promises that had once been stronger, and 23 contradictions. A model-run reader who wrote none of the code checked each against the manual, the journal and parts of the code at 699e42d1.
**All of this comes from reading, except P160, which was run later.** The numbers are those of the first reading.

## The weakened promises

Eleven are true today, and 13 are still weaker for a recorded reason.

| | The stronger wording | Today |
|---|---|---|
| P9 | Every 410 means that no attempt entered the order. | Weaker, [with a reason](bugs/untrue-dismissals.md). `dismissed` speaks only of kept orders. |
| P19 | No child fills late, unless its venue or shard is in trouble. | Weaker, with reasons. The untraced cases were [a slow clock](bugs/u20-slightly-slow-clock.md) and [a false alarm](bugs/z5-false-alarms-of-the-simulator.md), both fixed. [Stalls](bugs/u12-stalling-routers-cancel-late.md), [storms](storms-of-moves.md#still-open) and [too few sessions](bugs/u10-turns-at-too-few-sessions.md) remain. |
| P53 | Over FIX, "no such order" is final for all that you sent earlier. | True again, by [a fix](bugs/t2-unknown-to-a-backup-engine.md). |
| P57 | A replayed cancel never ends a later order. | Weaker, [with a reason](limits-with-no-fix.md#limits-that-follow-from-our-design). Since [a fix](bugs/t7-held-cancel-ends-a-later-order.md), it takes another sender and a clock that was set. |
| P60 | Lifting a kill switch needs only shard 0. | True. The failures were [the simulator's](bugs/z5-false-alarms-of-the-simulator.md). |
| P69 | The audit trail holds no key. | True again for a whole key that the desk knows, by [a fix](bugs/y2-chosen-key-in-the-trail.md). The trail [cuts none into parts](bugs/parts-of-keys-in-the-trail.md), and keeps [only hashes of used keys](audit-trail.md) in memory. A part that a client sends is found only if that key has been used. |
| P79 | The log's clock never goes back, and the slower clock dates fees. | True, and only cut from the manual. See `Ledger`. |
| P84 | Only a broken invariant or Raft stops a replica. | True again for a leader's bugs, by [`TermGuard`](failures-of-a-leader.md). A full disk also stops one, as the manual says. |
| P88 | A restored cluster uses no id again, if most clocks are right. | True, and only cut. [Numbers follow the time](bugs/a7-first-folders-reuse-ids.md). |
| P92 | No order fills less to save time. | Weaker, [with a reason](firm-claims.md). It was traded for speed. |
| P94 | A child's id is deterministic. | True, by `OrderIds`, and [stated again](../docs/promises.md#the-nine-safety-rules). |
| P105 | An `invalid` reject raises an alert, and binds for ten minutes. | Weaker, [on purpose](bugs/one-reject-hides-a-market.md): a taker's size binds for 3 s at first. The rest holds, by `RefusedTerms`. |
| P119 | A whole tenth of the connections is kept for operators. | Weaker only above 5,000 connections, and users gain. `Capacity` keeps as many again for callers who have yet to show a key. At the full 40,000, whole tenths would leave traders 32,000 places, and they now have 39,000, which they need when a router is lost. The 500 are for people and their tools, and no trader can take one. |
| P123 | The FIX port sends only standard FIX 4.4. | True, and only cut. The port reads its three user-defined tags, and writes none of them. The reader checked no message against a dictionary. |
| P129 | The FIX port is shut while shard 0 is out of reach. | Weaker, on purpose. If no router has shard 0, it opens so that Logons can [renew leases](leases.md). |
| P131 | Running a command again as its error says cannot trade twice. | True again, by [a fix](bugs/t1-repeat-after-a-waiver.md), and stated again. |
| P160 | Routers of two releases both say so, and there are steps for going back. | True again. Run side by side, routers of 0.5.0 and 0.6.0 each named both protocols in its status and log. The changelog has the steps back. They were run once, to 0.5.0, up to the booking: after one vouch the kill switch was on, no new child went out, and the desk traded once it was lifted. Positions lacked fills from after the upgrade, which is why the steps book them. |
| P217 | Only a change of leader delays a lapse. | Weaker, with reasons. So do [one stall](bugs/t9-late-lapses.md) and [unread FIX messages](leases.md#while-a-fix-session-is-full-of-cancels). |
| P218 | A lease never lapses early. | Weaker, [with a reason](bugs/t9-late-lapses.md). The known case is [fixed](bugs/t8-stalls-cost-an-engine-its-lease.md), but two long stalls in a row, or [a lack of CPU](leases.md#renewals-that-a-busy-router-cannot-date), can cost a live bot its lease. |
| P226 | Every `http` line has its sender and terms, and the trail may fill its disk. | Weaker, with reasons: [wrong keys](bugs/y4-trail-lacks-terms-and-senders.md), [floods](bugs/y6-trader-blanks-the-trail.md) and [the disk](audit-trail.md). |
| P234 | Behind a full FIX session, a live engine keeps its lease and a silent one loses it on time. | The second half is weaker, [with a reason](leases.md#while-a-fix-session-is-full-of-cancels). The first is as P218. |
| P296 | An order waits for cheaper size even if the market runs away. | Weaker, [with a reason](running-prices.md). |
| P298 | A returning shard sends no child until it has asked what it missed. | True, and only cut. [It asks](bugs/returning-shard-trades-before-it-hears.md), and waits up to 2 s for a silent shard. `KillSweeper` still cancels all its orders if history lacks what it missed. |
| P308 | Load alone causes no election. | Weaker, [with a reason](bugs/z3-election-near-the-highest-rate.md). It is an open bug. |

## The contradictions

"Mended" means that the reader edited the page.

| | Subject | Today |
|--:|---|---|
| 1 | Repeats prolong a flood | Still there, as [an open bug](bugs/z1-refusals-outlast-a-flood.md). The manual and the README say so. |
| 2 | The known issues list "every known way" | Mended. The page now points to the limits that other pages state. |
| 3 | A child ends no later than its order | Gone. Both seeds were traced, as under P19. |
| 4 | Load causes no election | Mended. The bug is open. |
| 5 | Leases lapse on time | Mended. The page on bots now gives both exceptions. |
| 6 | Cancels work after a power cut | Mended. The bug is open. |
| 7 | A 410 is final | Gone. The OpenAPI file describes `dismissed`. |
| 8 | The default wait of an `ioc` order | Gone. |
| 9 | No order pays more to save time | Mended. The page names the exceptions, which stay. |
| 10 | Revoked keys after a restore | Mended in the page on risk. |
| 11 | Keys in the trail | Gone, as under P69. |
| 12 | A 4xx or 503 saved nothing | Mended. The manual and the OpenAPI file speak only of orders. |
| 13 | OrdStatus 8 for an order that exists | Still there, and the system's fault. A refused request's ClOrdID can get it once its order has ended. [The manual](../docs/fix.md#final-answers) says so. |
| 14 | Cancels and renewals always have room | Gone. The limits are stated, and every trader keeps five leases. |
| 15 | The one setting that can overfill | Gone. |
| 16 | Waiting is always safe | Gone. |
| 17 | Waivers become a habit | Still there for a venue that cannot list. A plain waiver [now refuses repeats](bugs/t1-repeat-after-a-waiver.md), but `--nothing-restored` can become the habit. |
| 18 | An export's span is whole | Mended. The manual and the OpenAPI file's `to` both warn of late reports. |
| 19 | Auditors read all that operators can | Mended. That holds over HTTP. |
| 20 | Retiring a router needs restarts | Gone. [The steps](../docs/growth.md#retiring-a-router) say so, and the desk trades meanwhile. |
| 21 | The cap on fills | Gone. |
| 22 | The README's "never overfills" | Mended. It links to the assumptions. |
| 23 | Orders end despite a minority of crashes | Still there at Kalshi, which [has no read that proves an order absent](../docs/kalshi.md#what-to-expect). Even a `shut-out` child needs an operator. |

## Narrowed by the last fixes

| Promise | Why |
|---|---|
| A limit holds only if no fill is finer than its listing's `sizeStep` | The OpenAPI file already defined the step so. A fill of 0.01 with a fee rounded to a cent costs a dollar a contract, so a router that trusted no step could never trade there. Nobody else has checked this argument. |
| A stream is told of a gap only for a loss that the cluster has noticed | An open bug, with a marked test in `StreamGapTest`. |
| A Kalshi series' fee counts on time only with 15 s of notice and a connected feed | An open bug. |
| FIX sessions may take half of the heap | What they note of open orders had no bound at all. |
