# A successor that is ready

## The problem
A new leader copied the ledger and then inherited each open order: its claims, its place in a queue, and a watch with a timer for each
child. With 100,000 resting orders that took 1,040 to 1,130 ms in two real takeovers of release 0.2.0. The first child left after 1.5 to
1.9 s, and 11,757 orders were refused. On separate machines, a SIGTERM beside 30,000 resting orders cost 2.9 s and 16,016 refusals.

## Options
| | Takeover, 100,000 resting | Cost on a follower |
|---|--:|---|
| Inherit after the election | 410 to 1,280 ms | None |
| A second ledger that applies every command, with a whole leader and its gateways (a prototype) | 6 to 9 ms | Each command twice. Building it copied the ledger in one step of 200 to 280 ms. |
| **Index only the orders that rest, from the committed ledger, and copy its tables at the takeover** | 2 to 12 ms | A set's insertion and removal for an immediate order. 4 to 8 µs, in slices, for each resting one. |

The first and last rows are the thread's CPU time for `Leader.begin` and the inheriting after it: five takeovers each, alternating, in one
JVM on a crowded machine, with 3,000 contracts and two venues. The higher figures are from before the code was compiled. They leave out the
election and the logons. The prototype's figure is from real takeovers.

## Why the last
It became possible once the order table was pages and arrays, whose copy takes 1 to 8 ms. It also makes safety rules 2 and 4 a matter of
structure. The prototype's standby had gateways, which had to be kept from sending and be given a term's query ids later. Here a gateway
cannot be made before the term is won, and the resting children wait in `QuietChildren`, which has no connection.

There is one way to take over. A standby that has seen only some orders, or none, treats the rest as under way and inherits them after the
election. So nothing waits for a standby to be ready, and a cold start runs the same code.

## What went wrong
- Every inherited child used to count as waiting for an answer. A standby's do not, and the prototype lost the cancels that came before
  its logon: 20 orders never ended. Such a cancel now makes its child wait.
- For the same reason a failed logon showed no order as paused. One timer for each venue now does that.
- A child's logged cancel changes no order, so a standby does not hear of it. The takeover reads those from the ledger.
- The first version read the shard's time for an order's expiry, before a restarted follower knew it. 23 of 200 seeds halted a router.
- Listing the open orders for a new standby took 3 to 5 ms, in the very turn in which a leader hands over. It now walks them by number, later.

`StandbyTest` has a case for each of the first three. Every takeover in the simulator goes through a standby.

## Handing over
`handover.yaml` stops the leader three times with SIGTERM; about 23,000 of its orders still rest by then. Everything shared one quiet machine of 8
cores. Nothing was refused in any run, and the audits were clean. **The target of 50 ms is missed.**

| Longest gap in ms, a run each | No acknowledgement | No child |
|---|--:|--:|
| 60 s of warm-up, and 40,000 book updates a second | 56 | 66 |
| The same, with the two changes below | 59 | 59 |
| Again. It had two needless elections, the first as the closing mass cancel began, which is probably its long gap. | 1,114 | 57 |
| The scenario as it is | 94 | 84 |
| `standing-failover.yaml` (a kill, a pause and a stop), with that warm-up and feed | 172 | 253 |

The last four ran without `AlwaysPreTouch`, which was later found to lengthen pauses and was put back.

In the first run the successor led 5 to 9 ms after the old leader began to stop, and had its first logon 33 to 52 ms later. In a slower takeover with marks in the code,
copying the ledger took 11 ms, watching 3,000 contracts' books 7 ms, starting threads to look up the venues 3 ms, and the first turn of the loop 26 ms.
The second and third have since been taken off that path. The turns stayed at 15 to 50 ms for over half a second, probably while code was compiled.

A stopping router now keeps its traders for 250 ms after its successor leads, so that their reconnecting does not fall into the takeover. That was on in
these runs, and was not measured alone.

## Dialling early
With TLS, six handshakes stood between the election and the logons, on the thread that was also copying the ledger.

| Option | Outcome |
|---|---|
| Followers keep a connection to each venue open all day | Not built. Venues close a connection that does not log on, and may take it for an attack. |
| **A stopping leader warns its successor 300 ms ahead,** which opens TCP and TLS and sends nothing (`EarlyDialNetwork`) | Chosen. A router that is about to ask for its shard back does the same. |
| The first follower also dials as soon as it gives up a silent leader | No gain. In three pauses each, on three cores a router, the first logon came 21 to 27 ms later with it and 18 to 27 without. An election takes only 4 to 11 ms. |

On separate machines, three SIGTERMs beside 23,000 to 26,000 resting orders left 69, 84 and 91 ms without a child, against 152 before. **The target of 50 ms is missed.**
The first logon still comes 30 to 50 ms after the election, behind the copy of the ledger and the repeated calls. In the next second, while 600 traders moved,
there were gaps of up to 199 ms. Sending the traders away before the handover was not measured.

## A suspected regression on a full machine
With 100,000 resting orders on a full 8-core machine, four of five runs after `c728f146` went over a second without an acknowledgement, and none of five before. In the one whose logs we read,
that followed a needless election as the load cancelled 80,000 orders at its end. We suspected the compilers' new settings, and ran three builds in varied order on each of eight such machines.
Each run was `standing-failover.yaml` cut to 40 s, with a kill and a pause. All passed the audit.

| | Median p99 to done, ms | Runs with a gap of over 1 s |
|---|--:|--:|
| `c728f146` | 846 | 2 of 8 |
| `38ea03c2` | 829 | 2 of 8 |
| The same, with three niced compilers | 1,111 | 0 of 8 |

So no regression is shown, and the settings stay. The long gaps are real in both builds, and not mended. Cancels go first, so a storm of them probably starves new orders.
