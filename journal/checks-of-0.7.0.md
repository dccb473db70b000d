# Upgrades, old clients and staged cases before 0.7.0

These checks ran on real processes, on eight cores that other work shared. The machine's load was mostly between 100 and 290, so no time here says anything of speed, and most JVMs ran without their optimising compiler.
The code was `c1fb53d2`, or `287a6194` where that is said. Later commits were part only of the runs that name them.

## Upgrades

The stored folders of the tests are opened under the simulator, and no upgrade is killed there. So [the method of 0.5.0](upgrades-to-0.5.0.md) was written again.

Each release ran three routers and two shards, and took 240 orders, of which 73 to 96 stayed open. From 0.2.0 on the venues busted and repriced fills, and from 0.5.0 on there were adjustments.
The old routers were killed with twelve submits in doubt. The new ones came from the release archive, which for 0.6.0 was unpacked over the old one.
They were killed six times: at the first folder's new version, after the last one's, at the first answer over HTTP, at the first leader, and twice within 3 s of both shards having one. The only other step was `admin reopen`.

Every value that the old release had shown of orders, fills, limits, traders, contracts, fees and history had to be shown again. So had positions, adjustments and switches from 0.5.0 on, and 0.6.0's statement.
Repeats had to be recognised and send no child. Half of the open orders were then cancelled, and half filled. After one more kill all was compared again, positions had to equal the fills, and `admin reconcile` had to agree with the venues.
The old command line, from 0.4.0 on, had to trade once under one id, and the old router had to refuse the upgraded folder.

| From | New code | Values compared | Result |
|---|---|--:|---|
| 0.6.0, stopped cleanly and with no kill during the upgrade | `287a6194` | 30,642 | Passed |
| 0.6.0 | `c1fb53d2`, `287a6194` | 29,592, 29,865 | Both passed |
| 0.6.0 | `fb85f358` | 29,938 | Passed |
| 0.5.0 | `c1fb53d2` | 30,900 | Passed |
| 0.4.0 | `287a6194` | 28,603 | Passed |
| 0.3.0 | `287a6194` | 29,061 | Passed |
| 0.2.0 | `287a6194` | 28,590 | Passed |
| 0.1.0 | `c1fb53d2` | 25,108 | Passed |

Seven earlier runs failed through the script. Two gave 0.1.0 options that it lacks. The other five complained only of differences that are now allowed, or of the script's own rewording of a summary:

- A position's `version` rises with the log.
- The history's summaries are worded when they are read, so they name new limits.
- Before 0.5.0 an unset limit read as 0, and 0.1.0 listed contracts in another order.

An open order's `version` and `updatedAt` were allowed to rise from the start, since a slow restart pauses orders. They rose in most runs, and we did not trace that to the pause.
The desk's totals of positions and execution were compared only in the clean run, since the submits in doubt can change them.

One fault turned up. The history dropped the colons of times, so a day began at `00 00`. `ChangeSummaryTest` holds the fix.

No folder of format 7 was stored. Those of 0.2.0, 0.3.0, 0.4.0 and 0.6.0 were stored after their releases, just before the format changed.

## The archive, and 0.6.0's programs

The archive was unpacked outside any checkout. It ran the trial on one machine with 0.6.0's `deploy` folder, served the console, and built, tested and traded through the sample adapter. A sample adapter that was built on 0.6.0 traded too.

Examples were cut out of 0.6.0's manual and run against a new cluster, once with each release's command line and Python client. They were those of the tour, the API, the command line, bots, held-up requests, compliance, positions and risk, and two of the runbook.
Of 55 checks, 50 passed. Four failures were the script's: in each pass it looked for a statement in the wrong place, and cut out the wrong example.
A second run, on `287a6194`, passed the 37 checks that it reached. They include the whole pass with 0.6.0's clients, and both mended examples.
The examples that need systemd, other machines, Kalshi or a benchmark were not run, nor those of settling, vouching and pulling.

**The fifth failure was `demo`.** At a load of about 170 its acknowledgements took 18 s at the median, and the audit found 18 orders that were not final when the run ended. It reported no other violation, and its records were not kept.
In the second run, at a load of about 110, every promise held.

A comparison of the two OpenAPI files and of `jvm` added two steps to the changelog: the new lines of `router.options`, and new or nullable fields in answers.

## The staged cases

There are 304, of which 144 are of the worst rank. **278 ran on the last code, and 271 of them passed at their first run.** Ten of those were the copies of [the earlier run](#an-earlier-run), in place of their originals. Two or three clusters shared each four cores.

| Code | Ran | Of the worst rank | Passed |
|---|--:|--:|--:|
| `1a0035f7` | 208 | 144 | 205 |
| `fb85f358`, which has the last fixes | 70 | 0 | 66 |

No case ran on both. Time ran out before the other 26, which are cases of E10, F5, F6, F9, F10, F11, F12, G5, G6, G7, G8, G9, G12, J6, K7, K8, K9 and R1.

| Failed | Cause | Evidence |
|---|---|---|
| U7, on `1a0035f7`: a sale of 201 filled 4 | It expects the runs of small children that [were dropped](one-crumb.md). | Its copy passed. Nine sales of 4 to 2,400 must each fill no less than a smaller one, in one child, and each filled 4. At `limitToTake` the sale of 201 must fill whole. |
| U6, on `1a0035f7`: only 48 of 80 orders sent a child | The case needs 60 children to leave before the venue, which loses them all, counts as silent. That takes 100 ms, and cold code is slower. The other orders have one round, and end as `venue-unavailable`. | In three more runs each, it failed once on this code and once on 0.6.0. A pause within the batch stopped the children on both. A copy that first sends 800 orders to another venue passed three runs on each. Tracing it found [an open bug](bugs/own-delay-passes-for-silence.md). |
| N4, on `1a0035f7`: an `IndexError` | It sells into a child that the router [now cancels at once](bugs/n4-kalshi-reduction-by-hand.md). | The copy that the note describes was written once more. It passed, and failed on 0.6.0 with the old quarantine. |
| V3's failover, on `fb85f358`: 244 of 3,000 children outlasted a kill by 47 s | It is [an open bug](bugs/slow-tail-of-a-kill-at-kalshi.md), which has shown only on starved routers. | It failed again, and then passed on quieter cores. |
| U14, on `fb85f358`: 22 of 60 reductions became cancels | CPU was short. A reduction that is not confirmed within 50 ms and two round trips becomes a cancel, by design. | In two more runs each, this code lost 40 and 0 places, and 0.6.0 lost 10 and 29. In the two records that we read, the venue took its messages in clumps, 100 to 250 ms apart. |
| T9, on `fb85f358`: a lease lapsed 8.53 s late, where 4.6 s are allowed | Probably CPU was short. The case lets the routers run for 0.4 s in every 4, and they needed one such turn more. | On quieter cores it passed at 4.42 s, and 0.6.0 at 4.47 s. It also [failed once before 0.6.0](fourth-fixes-of-0.6.0.md). The failed run's logs were not kept. |
| S12's five replicas, on `fb85f358`: restarted routers were not ready in 60 s | Probably CPU was short, at a load of up to 230. That wait is part of the staging. The cancel that the case is about had been taken. | On quieter cores it passed in 74 s, where the failed run took 298 s. That run's logs were not kept, so the cause is not proven. |

**The copies of U6 and U7, and this writing of N4's, have had no second reader.**

### An earlier run

**Only 78 ran, all of the worst rank, and 69 of them passed.** They were the first 74 to end, from A to H, and those of W2 and W13. A first attempt with the usual JVM options was given up after five cases in five minutes. Its failures were A1's two, and one of A2 that passed afterwards.

| Failed | Cause | Its copy |
|---|---|---|
| A1's two, and W2 | They restore backups that are over 30 s old, and wait for readiness without `admin reopen`. | It makes the backups that old for certain, demands a 503 `awaits-reopen` after the switch is lifted, and reopens. The expectations are the original's. |
| C3 | It waits for an alert from `desk repair`, which `desk copy` replaced. | It waits for the new alert, and no alert excuses a term that did not come back. |
| W13's three | They wait for readiness without `admin reopen`, and then for the old alert. | It reopens if the status asks for that, and waits for the new alert. No alert excuses a difference. |
| C9 | A switch got a 504 from shard 0's leader, at a load of about 170. | None. It passed unchanged in one more run. |
| F1 | A router answered nothing for 90 s after 600 connections had flooded it, at a load of up to 290. | None. It passed unchanged in one more run, as the load fell to 21. |

All seven copies passed at their first run. The logs of C9 and F1 were not kept, so the lack of CPU is their likely cause and not a proven one.

W11's three have [failed by design](changed-checks-of-0.6.0.md) since 0.6.0, and their copies were written again. Our first version lost a child that had only rested, and all three failed, since a child is booked only with the size that it filled.
With children that really filled, two passed. **The long reconciliation failed once:** the command printed nothing and booked nothing, and its exit status was not kept. It passed three more runs, and that failure is not explained.

[A second reader](changed-checks-of-0.7.0.md#a-second-reading-of-the-last-changes) has judged these ten copies.

## CI's order

CI took 1,147 s: 378 s for the README's command and the lint, and then 769 s for the longest slow part. That part was not the campaign. It was the other modules, in which `RandomRestoresTest` held up everything behind `core` for 431 s. The lab took 734 s, and the real clusters 576 s.

The slow tests of `lab` and `core`, and `SimCommandTest`, run on virtual time. They now start under `nice` as soon as they are built. Tests with real sockets still wait for the compilers.
The clusters' tests get six JVMs and the other modules two, where they had five and three. The slow tests of `api` and `server` now run beside the clusters' tests, where they happened to run after them.

JUnit's dry run selects the same 112 slow classes outside `lab` as before, and the lab's selection is unchanged. By the old times the whole should take about 14 minutes. That is an estimate.
It then took about 14.5 minutes in a run that failed campaign seed 671, and 16 on `fb85f358`, where it passed with other work beside its first three minutes.

## The README's commands on two cores

From a fresh clone of `1a0035f7`, with Maven's downloads at hand and the other cores busy, `./crossvenue demo` passed in 1 min 51 s and `mvn verify` in 15 min 52 s.
