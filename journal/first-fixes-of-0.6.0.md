# The first fixes of 0.6.0: checks, cost and leads

These fixes took the bugs of 0.5.0 that lose data, trade wrongly or let someone in. Each has its file in [`bugs/`](bugs), and [the README](../README.md#known-issues) lists what is open.

## What the testers showed

Three model-run testers tried 0.5.0 afresh, and filed 21 reports. Eight more each took a group of fixes. **Every one of the eight broke at least one fix,** by another way into its bug or by a fault that the fix had caused.
Fixes that were mended and tried again often broke again: the order of FIX mass cancels, crossed listings, small children and the trail's scrubber.

No new tester has tried the last mends of those four, nor those of carried size, `reconcile`, turns at sessions, a second lost majority, Kalshi's feed after a break, and gaps over FIX.
Testers only reran the staged cases of W2, W5, W6, W12, W14, W15, V2, V4, V9, S2 and Y1, and did not try U17, or Y5 over FIX.

T7's two staged cases pass since the fixes to FIX dates, and so does one each of V7, X7 and X10. T7 has no test or file of its own, so it does not count as fixed.

All 58 staged cases of the worst rank passed at `493d6b4c`, in one run. The promise check's `crashes` and `waiver` broke nothing at `5f51aa8b`, in one run each. W11's three staged cases book made-up children, and now [fail by design](changed-checks-of-0.6.0.md).
S13's staged case failed on crowded cores and then passed three times, so it cannot stand in for a test.

## What they cost

`./crossvenue run scenarios/desk-peak.yaml --set durationSec=30`, with seeds 810101 to 810103, in turn on 32 quiet cores of an AMD EPYC. All six audits were clean, and no order was refused.

| | 0.5.0 | `c40e8d37` |
|---|--:|--:|
| Time to done, p99 in ms | 85, 83, 84 | 91, 94, 95 |
| Time to done, p50 in ms | 20.1, 19.2, 20.1 | 20.1, 19.9, 20.1 |
| Children for each parent | 2.15, 2.15, 2.15 | 2.78, 2.67, 2.67 |
| Share of `ioc` size filled, in % | 94.9, 94.4, 93.4 | 95.5, 94.9, 93.4 |
| Routers' CPU for each parent, in ms | 5.3, 5.0, 5.5 | 5.4, 5.8, 5.7 |

The fixes were not timed one by one. The extra children are probably the [small ones](bugs/u7-larger-order-fills-less.md) that a larger order now gets.

## Tests that failed

- `RandomRepairsTest`, `ArchitectureTest` and `PositionCommandsTest` failed every time for a while, after changes to retirements and spans. Each was mended.
- `ContractCommandsTest` failed once on crowded cores, when both listings of a contract were barred. The likely cause is a change of leader before its trust in the first listing was logged. That is unproven, and the test now confirms that listing.
- The staged case `repair_keeps_a_contract_with_a_freed_name` once waited 60 s for its routers to be ready, on crowded cores. That is untraced. Another cluster used fixed ports in the lab's range at about that time.

## Leads

These come from reading, unless they say otherwise.

**The books**

- `Resolution` keeps only 100 replaced results, so more could change past days.
- A retired total with `uncosted` above 0 can count the profit of a bust from before the upgrade twice.
- A retired contract can be adjusted, but not resolved. Adding a venue may turn a resolved contract back to `closed`.
- With no stated position, `--book` takes a purchase and a sale that were repaired by hand at one size and price for a transfer, and books their fees again.
- `--book` books a lost fill that has been busted, if the record is from before the bust. Lists of children count busted fills.
- `reconcile` can compare only the total of carried sizes, so it accepts venues that state 0 where those net to 0. That was shown.
- Offsetting positions from before 0.5.0 vanish, and `Closable.byVenue` omits strays. Either could let a close pass zero.
- A venue whose carried size was placed only by ordinary adjustments drops corrections if those sum to 0.
- `StateHash` omits revoked keys. `OrderWeight.TRADE` was not raised for the larger fills. `LeaderCalls.turnAway` trusts its own clock.

**Orders and FIX**

- Of 600 orders that stock QuickFIX/J engines sent right behind a mass cancel, 9 did not end up working, against none on 0.5.0. That is one run each. Seven came from an engine that stamps whole seconds.
- A Logon that was read late cannot begin a lease. Python's first renewal may raise `Refused` after a 504 that some shards saved.
- `CancelAllHandler`'s waiting lines are bounded only for each trader. The list of all such tables and queues is still to be made.
- An operator may be able to amend any trader's order upwards. A refused `retire` closes its contract briefly.
- Seen once: with one venue out of reach, `close` traded only the other side, left a flat trader short, and exited 1.
- Seen once: `positions` printed 12000000.25 as `1.200000025E7`.
- While five traders filled the streams' budget, a sixth's resume was closed with 4429 in 4 tries of 26.
- A refusal's `detail` may show the first 64 characters of a long key in the trail.

**Venues and prices**

- Retiring the dead router that pulled may release the pulled orders. So may a live child on a venue that the pull missed.
- `CancelCauses` trusts a cached read, `RefusedTerms` keeps a size for ten minutes, and the timer of `CancelsByHand` dies with its term.
- A recurring throw that belongs to no order makes leaders step down in turn. Containment is tested only with throws in plans and decisions.
- One malformed market in a read may stop Kalshi's whole feed.
- Seen once: after one slow trip, `payForSpeed` paid for the slower venue for about 10 s.
- Seed 72200493 fails `price-passed-over` under a tight Kalshi limit. It looks like a gap in the audit.
- An `ioc` order's small children are not paced, and could use up a tight message limit.
