# The outside check of 0.5.0

[Three and Ten](fault-checks.md#the-repeat-for-030) were each played once, by their timetables, on the candidate for the release. Every promise held.
They were [played again](#the-repeat-after-the-last-fixes) after the later fixes. A model-run tester who wrote none of the candidate made these runs.

## Method

Everything shared 12 cores of a busy 32-core machine, so the times are rough. The script is new, and is not in this repository.

- Three `load` processes sent `desk-peak.yaml`, and the `outside` client traded beside them. Traders, peers and venues all used TLS.
- Venues busted 0.3% of fills. Three could reduce a child, and three took expiries.
- Each router had its own network namespace, its own ext4 image, and its own `tmpfs` for its witness. A partition dropped packets in silence.
- A power cut took the link down, shut the image down with no flush, killed the router, and replaced its namespace and its witness's folder.
- The slow disk was frozen for 450 ms at a time. Wrong clocks came from the fault hook.
- The checks allowed no slack between clocks. Both audits got the venues' records without the outside client's children.

## Every run that was started

| Run | Commit | Seed | The client's orders: sent, entered | The load's: sent, refused | The 50 promises | Both audits |
|---|---|--:|--:|--:|---|---|
| A trial of the script | `22cdd985` | 1 | 3,262, 1,230 | 526, 130 | 48 held. `KEEPS_TRADING` and `EXPIRY_HOLDS` **broke** | Clean |
| Three | `674533ba` | 374489 | 8,916, 6,284 | 170,463, 18,034 | All held | Clean |
| Ten | `674533ba` | 597468 | 10,588, 8,037 | 200,851, 14,398 | All held | Clean |

**The trial** had two cores and a shorter timetable of its own. There a router took 17 s to start, so router 2 lost its disk before router 1 was back.
That left no majority, the power cut of all followed, and nothing traded for 75 s. The checker had been told only of the power cut. It counted eight fills after an expiry, and the five that it printed fell in that spell.

**Ten** struck the routers in turn, and only seven of its ten faults hit the leader. Neither those nor the two pauses got any of the load's orders refused. Nor did any fault of Three before it lost its quorum.

## An outage still ends in a flood's refusals

The longest gaps in acknowledgements were 22.1 s in Three and 18.6 s in Ten. Both runs refused over twice as many orders as [those of 0.4.0](checks-of-0.4.0.md), which refused 6,812 and 6,009.
Those had another script, and 0.4.0 was not played with this one, so it is not known whether the code made the difference.

In Ten, acknowledgements began again 18 s after the power cut of all. The cold routers then took 215 to 411 orders a second, while about 670 new ones came, behind a backlog of over 10,000.
After 4 s they treated that as a [flood](../docs/scale.md#overload): they dismissed 6,216 orders and gave 4,264 a 429. They kept up from 26 s after the cut.
Three dismissed about 4,900, and had not recovered when its load ended, 33 s after the cut. No refusal was untrue.

## New features through a leader's kill

These ran on `up` with three routers, two shards and two venues, under light traffic.

**The statement held** (`22cdd985`). Three traders made 2,344 fills, with 123 busts, corrected prices, 47 adjustments and 23 undoings, while leaders were killed five times and cut off once.
Meanwhile 279 statements of random spans were read from random routers. Each was the same when it was read again at the end. In all 6,478 rows, the opening, the closing and the cash
agreed with sums of the exported fills and the adjustments, and the export's total size agreed with each venue's record. Costs and profits were never empty, but were not worked out independently.

**FIX's SecurityStatusRequest gave one wrong answer.** In the same run, a contract was closed, resolved, unresolved and reopened again and again, and an engine on each router asked about it.
3,129 answers were right, and none was stale. But 125 times a router with no leader in reach gave status 20, as for a contract that does not exist. Only the text told them apart.
Since `9daeaa90` it sends a BusinessMessageReject with reason 4, which `BotSessionTest` checks. A subscription also got status 20, and now gets reason 0, so that line of `FixBotTest` was changed.

**The console held** (`9daeaa90`). Chromium, signed in at shard 0's leader, booked two adjustments, undid one, and sold 150 reduce-only against a position of 100. It then closed the contract, resolved it, withdrew the result and retired it.
That router was killed during every step. In one pass the request had been saved and its answer was withheld. In the other the router was paused before the click.
Each step took effect once, with no second click, and the sale filled 100. After each of the operator's steps, HTTP and FIX agreed on the contract's state.

## The repeat after the last fixes

Another model-run tester, who wrote none of the product, rebuilt the script from [the method above](#method). The runs had 12 cores, while the machine's other 20 were heavily overloaded.

| Run | Commit | Seed | The client's orders: sent, entered | The load's: sent, refused | The 50 promises | Both audits |
|---|---|--:|--:|--:|---|---|
| A trial of the script | `22cc0b5b` | 1 | None | None | The script misread `/v1/ready`, and stopped. | |
| A trial with a short timetable | `bc576656` | 2 | 3,415, 2,238 | 63,982, 9,560 | All held | Clean when judged again |
| Three | `5929def2` | 961003 | 8,583, 6,051 | 170,684, 19,191 | All held | Clean |
| Ten | `5929def2` | 961004 | 10,312, 7,541 | 200,006, 19,234 | All held | Clean |

The second trial's audits first found 1,598 orphans, because the script had left the outside client's children in the records. In Ten, all ten faults hit the leader.
Neither run had `60e5d963`, which later changed how a leader counts a lease's renewals.

**The recovery from a power cut of all is still slow.** The longest gaps in acknowledgements were 25.4 s in Three and 26.6 s in Ten, and both runs refused more orders than those above.
The load never learned the outcome of 3,083 submits in Three and 587 in Ten. The audits found no child of any of those. We do not know whether the code or the busier machine made the difference.
