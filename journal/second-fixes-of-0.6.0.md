# The second fixes of 0.6.0: checks, cost and leads

These fixes took what [the first](first-fixes-of-0.6.0.md) had left of the worst bugs, then those that hang or break another promise, and most of the rest. Each has its file in [`bugs/`](bugs), and [the README](../README.md#known-issues) lists what is open.

## What the testers showed

Three model-run testers tried `78a50f01` afresh, and filed 22 reports. Seven more each took a group of fixes, and filed 26. **Again, every one of them broke at least one fix.**
They failed to break those for floods of cancel-alls, sleeping closes, streamed books, spare connections, mixed size steps, reductions, carried size, changes before a repair, gaps over FIX, a Logon inside a session, and left witnesses. The last rests on one run.

No new tester has tried the last mends of FIX ordering, the hold under a lease, the margin before an expiry, unchecked lines of the trail, or a pull at a stuck leader.
None tried S4, S5, S8, the fixes for floods and backlogs, the trust in listings, lent sessions, U15, U20 or the recipe for QuickFIX/J.

## What they cost

`./crossvenue run scenarios/desk-peak.yaml --set durationSec=30`, with seeds 820101 to 820103, in turn on 32 cores of an AMD EPYC. All six audits were clean, and no order was refused. The host withheld more CPU from the last two runs of `295b9af1` than from their pairs.

| | 0.5.0 | `295b9af1` |
|---|--:|--:|
| Time to done, p99 in ms | 89, 86, 88 | 107, 113, 104 |
| Time to done, p50 in ms | 20.9, 21.0, 19.1 | 24.4, 21.8, 22.7 |
| Children for each parent | 2.11, 2.13, 2.18 | 2.82, 2.97, 2.83 |
| Share of `ioc` size filled, in % | 92.6, 92.7, 94.3 | 92.8, 93.0, 95.2 |
| Routers' CPU for each parent, in ms | 5.7, 5.8, 5.0 | 6.4, 6.6, 6.5 |

In the simulator, `desk-peak` sends 3.13 children for each parent, where 0.5.0 sends 2.08. The extra ones buy no measurable price. They keep a larger order from filling less than a smaller one.

Four fixes narrow what 0.5.0 did, and deserve a second look:

- A PossResend order that is over three minutes old is rejected, even with no cancel-all.
- After a power cut of most routers, every FIX session is told of a gap, as is each new SenderCompID from then on.
- An order with `workForMs: 0` is routed again after a reject for cash over carried size.
- `rescue.key` is written at the start, so a backup holds a working key until its router restarts.

## Tests that failed

- `BaselineTest` [hung](bugs/waiting-orders-served-without-end.md), `QuickestLeaderTest` [showed an old fault](bugs/busy-leader-looks-slow.md), and the console's `HeldChangeTest` showed that a fix had made an amendment in doubt look refused. The system was mended for each.
- `UnfitLeaderTest` handed over to a router that it had just killed, and had passed by the luck of the election. It now waits 50 ms between the two.
- `LongLifeTest`, `KalshiRunTest` and `LeaseTest` were [changed](changed-checks-of-0.6.0.md).
- Seeds 140 and 144 failed under a first form of the simulator's hung disk, which outlasted its stated time. Seed 144 had a `wrong-position`, which is untraced.
- The promise check's `flood` still breaks P81 on five cores. It also breaks P207, as it did before, probably since its judge ignores the flooders' positions. One of eight runs had two fills up to 0.3 s after their expiry.

## Leads

These come from reading, unless they say otherwise. Most of [the earlier leads](first-fixes-of-0.6.0.md#leads) are still untried.

**The books**

- `--book` uses the backup's listing, so a lost `--opposite-on` would book the wrong sign. A lost fill that was busted may keep `reconcile` at exit 1, and one that is dated under ten minutes ahead may pass it.
- Resolving a contract, changing its symbol and withdrawing the result may get round the check of symbols.
- Seen twice: a wiped replica brought back orders that retention had removed.
- Seen in 8 of 664 exports of a span: a bust or a new price was missing. The manual allows late reports.

**Routers and disks**

- `KeeperSearch` takes a peer with a full disk for sound while its log has room. A router whose own disk hangs leaves no witness. With five replicas, a stale deposit could overwrite a newer witness.
- A hung device for a lasting witness blocks the shard's thread. `vouch --without` does not excuse a linked router whose disk has stalled. A process that dies while it fetches its witness loses it.
- A pull may be forgotten if its router dies halfway through a venue, or is a spare that first started in the outage.
- A router that is added while another is down is missing from the logged seats. The runbook overstates what rules out a pull.
- `RequestGate.begin` may replace the handler that closes a connection past its limit. Unchecked lines of the trail are released together, and could pass the cap on keyless ones.
- Seen once: 16 of about 47,000 submits got no answer at a router that was full of connections.

**Orders, leases and FIX**

- A held-up cancel goes unnoticed if older held-up messages came over 250 ms before it.
- Seen once each: two bids outlived their leases of 3 s by 2 s on busy cores; a session was logged out while a shard was down for all; a stock engine's replacement got "amendId is that of an old amendment".
- `lease --keep` probably cannot start while a shard is down. `close` rounds fractions up, so it may pass flat by under one contract.
- A plain cursor from before a backup gets no gap if the lost order had no child, though the manual promises one.

**Venues and prices**

- Seen once: under `cancel-new`, a child that passed an unanswered one was cancelled, and 300 paid 0.58 beside 200 on offer at 0.48.
- Long runs of reductions may starve new children, and lost fills may be found late while a shard is short of messages.
- Kalshi's halts go unnoticed while its status answers 429 or 503.
- The simulated venue has not learned Kalshi's limit on reads of the balance, or the pause of one exchange shard. The tests rewrite its answers.

**The code**

- `Front.othersReachShard0` and `Shard0Inquiry` now cover any shard. `Gateway` has 624 lines. `UnreadInput` and `NettyConnection` both ask the kernel when bytes last came.
