# Leads about venues and prices

"Ran" means a test on simulated time. Nothing here was run against Kalshi.

| Lead | Outcome |
|---|---|
| Plain text to a venue under `tls: false` | Ran. [Fixed](../bugs/venue-with-an-authority-in-plain-text.md). |
| Kalshi's cancels when it reactivates a market | Ran. [Fixed](../bugs/kalshi-reactivation-ends-orders.md), unless the router missed the whole pause. |
| A paused market counts as unlisted | Read. Already fixed by `PAUSED`. |
| A payout of six decimals breaks the feed | Ran `KalshiMarketTest`. Already fixed. |
| One malformed market, or error 27, stops the feed | Ran. [Fixed](../bugs/kalshi-one-market-stops-the-feed.md). |
| Two logon names with one hash delete each other's groups | Ran. [Fixed](../bugs/kalshi-groups-of-another-cluster.md). |
| Halts go unnoticed while the status answers 429 or 503 | Ran. [Fixed](../bugs/kalshi-halt-with-no-status.md) for a halt's end. Only a reject can show its start. |
| `CancelCauses` trusts a cached read | Ran. [Fixed](../bugs/kalshi-close-during-a-failover.md) for the 5 s that Kalshi states. |
| `AccountLists.fills` skips unknown orders beyond eight | Read. No fault: such an order is another shard's, or a child that is being asked about already, or one that the list after the logon covers. |
| A changed Kalshi fee breaks a limit | Ran. [Fixed](../bugs/kalshi-streamed-fee-ignored.md) for an event's fee and a series' scheduled changes. |
| One real fill cost $0.0001 over Kalshi's rule | Worked out again, and not fixed. It is 71.94 contracts of a combination at 0.013, which with its fee comes to exactly $1. Our guess is a purchase by dollar amount, which the adapter never makes. |
| One malformed change to a book closes the feed | Ran. [Fixed](../bugs/kalshi-one-market-stops-the-feed.md). |
| An awaited cause skips the router's cancel for good | Ran. [Fixed](../bugs/cancel-skipped-for-an-awaited-cause.md). |
| Any other malformed field closes a session, with no quarantine | Read. No fault in the books: the child's size stays reserved, and it is asked about at the next logon. A venue that repeats the mistake was not tried. |
| A late fill at the routers' first stall | [No fix exists](../limits-with-no-fix.md). |
| `RefusedTerms` keeps a size for ten minutes | Ran. [Fixed](../bugs/one-reject-hides-a-market.md) for takers. |
| A far venue's first reductions become cancels | Ran. [Fixed](../bugs/far-venues-first-reductions.md). |
| `Stop.revokes` omits `CONTRACT_CLOSED` | Read. [Already fixed](../bugs/child-sent-after-the-contract-ended.md). |
| `Routing.send` retries a refused intent without end | Read. Already fixed: the order is stopped, with the ledger's reason. |
| Swapped `feed` addresses | Read. They [raise an alert](../bugs/u22-swapped-feeds.md). The book is still wrong until an operator mends the file. |
| A fraction is fitted only to whole venues | Ran `FractionsTest`, which mixes steps of 1, 0.1 and 0.01. [Already fixed](../bugs/u13-mixed-steps-fill-less.md). |
| `would-take` rejects take an order off a venue | Read. True, for 1 to 3.5 s after three in a row. No fault: that is what bounds its children while a feed is stale. |
| `workForMs: 0` is routed again after a reject for cash over carried size | Read. Kept. [Both other choices were tried](../bugs/carried-size-needs-cash.md): one sold at 0.75 beside a bid of 0.85, and the other filled nothing. The order still waits for no size. |
| `payForSpeed` paid for the slower venue for 10 s after one slow trip | Ran. [Fixed](../bugs/one-slow-trip-is-paid-for.md). |
| The timer of `CancelsByHand` | Read. Already fixed: the doubt is now logged. |
| Retiring the router that pulled; a recurring throw | Not tried. |
| Reductions that starve children | Ran. Behind 60 reductions at 40 messages a second, a new child waited 1.5 s, until all had left. Kept: like cancels, they lower the desk's risk and go first. An endless run of them was not tried. |
| The campaign draws no restore or reconnection with old children at Kalshi | Open. A draft struck in 93 of 166 seeds with such a venue, and its own checks never failed. That was too few to add it just before a release. `KalshiOldChildrenTest` scripts both cases. Two of those seeds failed during trading: 3073 broke a limit with a fill of 0.01, and 1382 filled after an expiry, behind two hung disks. [Both were traced later](../bugs/two-untraced-seeds-at-kalshi.md). |
| Unpaced small children; turns at sessions through a failover | Not tried. |
| Children that a whole-second venue ends early | Ran. [Fixed](../bugs/last-second-on-another-venue.md). |
| Seen once each: 300 paid 0.58 under `cancel-new`; bites of 0.69; two orders just worse than their quotes | Not tried. |
| Seeds 73004725, 73006451, 72200458 and 72200493 | Ran. All four pass. We did not check that each still takes its old course. |
| The price audit's excuses, and a router that pays for speed without saying so | Not tried. Nor were [the paired prices](../price-against-0.5.0.md) measured again. |
