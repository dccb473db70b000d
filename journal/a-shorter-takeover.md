# A shorter takeover

## Where the code stood
Several targets had never been timed on `a0d4edc0`. It took turns with 0.6.0 (`4ab8474e`) on a virtual machine with 32 AMD EPYC cores, with seeds 700301 to 700303.
Two clusters ran at a time, on 16 cores each, and each run began while the last one's resting orders expired. **All 27 audits were clean.**
The host withheld 30, 2 and 9 s from 0.6.0's turns, and 2, 3 and 6 s from the others, so 0.6.0's first run proves little.

`failover` and `hot-shard` ran as they are, and 0.6.0 has no `hot-shard`. `hot-contract` had its three bursts 5 s apart, and `standing-book` ran for 33 s. `outage` had its kill at 2 s of 24.
Times are in ms unless marked, and each cell has the three runs in order.

| | | 0.6.0 | `a0d4edc0` |
|---|---|--:|--:|
| `failover` | p99 to done | 1,658; 160; 217 | **129; 115; 117** |
| | p50 | 33; 24; 25 | 21; 21; 21 |
| | Longest gap without an acknowledgement | 294; 65; 93 | 74; 71; 66 |
| | Longest gap without a child | 185; 98; 150 | 83; 88; 82 |
| | Size filled, % | 92.9; 93.1; 93.9 | 93.3; 94.1; 94.1 |
| | Surplus, cents | 2.41; 2.37; 2.46 | 2.43; 2.41; 2.50 |
| | Children an order | 2.93; 3.02; 2.85 | 2.19; 2.11; 2.05 |
| `outage` | First acknowledgement, s after the kill | 6.0; 5.0; 5.1 | 5.3; 5.1; 4.9 |
| | Normal, s after the kill | 16; 14; 15 | **13; 12; 13** |
| | Refused | 181; 147; 164 | 132; 104; 92 |
| `hot-contract` | p99 to done | 220; 167; 173 | 100; 97; 100 |
| | p99 of the bursts' orders | 270; 234; 250 | 110; 128; 123 |
| | Size filled, % | 84.6; 84.1; 86.4 | 83.4; 83.6; 85.9 |
| | Surplus, cents | 2.17; 2.15; 2.22 | 2.12; 2.16; 2.23 |
| `hot-shard` | p99 to done | | 89; 95; 138 |
| | p99 of the burst's orders | | 110; 111; 153 |
| | Size filled, % | | 84.4; 72.5; 81.2 |
| `standing-book` | p99 to done | 4,976; 651; 51,183 | 219; 155; 496 |
| | p50 | 347; 65; 241 | 36; 30; 35 |
| | p99 of the burst's orders | 507; 383; 804 | 167; 173; 126 |
| | Refused | 20; 0; 3,027 | 0; 0; 0 |
| | Size filled, % | 82.0; 92.0; 80.0 | 86.7; 92.1; 90.0 |

Normal means that 95% of `ioc` orders end within 150 ms, in every later second. Only the newer code's turns ran `hot-shard`, so its `failover` had a busy neighbour where 0.6.0's had none.

## A new leader's first second
We sampled the successor's stack in two takeovers of `big-night`, at a third of its rate on twelve slow cores. That is about 160 samples each, and the sampling slowed the thread, so the shares are rough.

| From the term's start | What the thread did |
|---|---|
| The first 10 to 30 ms | It copied the ledger: the traders' indexes, positions, FIX sessions, listings' checks and last markets, about a fifth each. |
| Until 60 and 90 ms | One long turn, which took the first 32 orders and the FIX logons of the dead router's traders. **All six venues' logons were read together, at its end.** Orders that had been planned meanwhile waited, and were planned again. |
| For 75 to 100 ms more | Turns of tens of milliseconds, until the first child had been planned, committed and sent. |
| The rest of the second | Ordinary orders, with the usual flat profile. In one of the two, resuming the streams of the dead router's traders took 18% after 0.4 s. |

We had suspected queries, venues' lists, repeats and the rebuilding of claims. None of them showed. So two things were changed at first.

- **Short turns until the logons are answered.** For at most 50 ms, a new leader lets in four orders in a turn, where it let in 32 to 256. It never idles for that.
- **A cheaper copy.** The two ledgers share each trader's FIX sessions and epochs, and the contracts' places in their tables, until one of them changes.

## Reads of 64 bytes
The samples hid the largest cause, which showed once we split the orders by their traders' routers. In the first 0.6 s, those on the new leader's router were acknowledged in about 200 ms, and those on the other survivor in 800.

Netty shrinks a quiet socket's reads to 64 bytes, and a follower's links from other fronts are quiet. Each full read makes the next larger, but we allow one read in a turn. A backlog of 30 KB came as 64, 128, 192, 256, 320, 384, 448, 512, 8,192 and 19,504 bytes.
With a new leader's turns of 50 ms or more, that was half a second. The FIX logons of the dead router's traders waited on the same links. **Reads now start at 4 KB,** and one full read is followed by the largest. `RealNetworkTest` has the case.

These are the first takeover of one run before the three changes and one after, with seed 700311 and clean audits. Other changes landed in between, and the cores were noisy.

| Median ms to done on the hot shard, of orders due 0.2 to 0.4 s after the kill | Before | After |
|---|--:|--:|
| Traders on the new leader's router | 355 | 200 |
| On the other survivor | 1,131 | 212 |
| On the dead router | 1,235 | 499 |

## The wrong successor, again
That second run had the worse p99, at 2,946 ms against 1,512, and refused 6 orders. In its second takeover, a router that had been serving for 2 s won both shards from a warm one.
The cold one had noticed the death 50 ms sooner, so it had waited out its turn and asked for pre-votes. The warm one answered that request as it gave up the leader, a moment before it would have stood itself.
**The first in line now passes over one such request,** if the logs are equal. If it then cannot stand, it answers the next, a beat later. `FailureDetectionTest.soDoesOneThatNoticesLater` fails without that.

## Why a killed router is noticed late
A closed link is proof enough, but it comes late. We killed a small program with a router's memory, 2 GB in huge pages and 350 MB in small ones, and timed the close of its loopback connections on Linux. Each cell has two runs, in ms.

| The program has | Its newest connection closes | Its oldest |
|---|--:|--:|
| The memory, and 2 connections | 28; 31 | 28; 31 |
| No memory, and 2,000 connections | 2; 2 | 39; 39 |
| Both | 30; 33 | 67; 71 |

The kernel frees the memory first, and then closes the sockets, newest first. The links between routers are the oldest, so they close after every trader's.
A link that is dialled again whenever more traders have connected would close up to 38 ms sooner. We did not build it. It rests on how one kernel orders its work, and does nothing for a machine that pauses or loses power.

## A sick leader
The simulator played four faults of the leader on seeds 7011 to 7014, with six venues and 100 orders a second, at `a0d4edc0` with that day's first fixes. Each cell is the seconds until another router led.
Under loss, an election for lost heartbeats may come before the rule does.

| The leader's fault | Three very slow seconds move the lead | Two do |
|---|---|---|
| Its links lose 2% | 3.0; 1.0; 2.3; 3.3 | 2.3; 1.0; 2.3; 2.7 |
| They lose 5% | 0.6; 1.9; 1.3; 0.8 | The same |
| They take 35 ms each way | 3.6; 3.3; 3.1; 3.8 | 2.6; 3.3; 3.1; 2.7 |
| Its syncs take 50 ms | 3.4; 4.1; 3.9; 3.6 | 2.4; 3.1; 2.9; 2.6 |

The second design gains at most 1.1 s. It is `3549d1d7`, and was reverted, because trouble that strikes every router at once shows in one router's figures first, and would then be most of a needless move.
Loss towards the venues alone, which took [5.4 s on real processes](quickest-leader.md#late-replies), was not played again.

## Copying the archive
We had taken the cap of 40 MB a second for the bottleneck. In a copy of a million orders between two stores in one process, a page of a mebibyte took about 21 ms of processor time, most of it in RocksDB's writes.
That is 48 MB a second for one thread, so lifting the cap would gain a fifth at most, and it stays. A quicker copy would have to send RocksDB's files instead of rows, and was not built.

## The four changes, timed
**On quick cores they gained nothing that we could measure, and the rush may be slower.** By then each shard had a second thread for its sockets, which reads logons and other fronts' calls between the leader's turns. That probably left the short turns and the larger reads little to do.

`d8c0065c` took turns with itself less the four changes, on 32 AMD EPYC cores, with seeds 700501 to 700503. The changes were not timed apart. All twelve audits were clean. The host withheld 27, 8 and 5 s from the turns without them, and 14, 2 and 6 s from the others.
On 20 cores, `big-night` ran only its second rush, for 8 s. On the other 12, the peak had a kill that emptied the disk, a pause, a kill, and then a kill of all, 8 or 9 s apart. Resting orders lived for 8 s at most in both.
For the restart of all, that cluster got all 32 cores, and the routers with the changes also got six compiler threads in place of two.

| Ms unless marked | Without | With |
|---|--:|--:|
| The rush: p99 to done | 205; 207; 187 | 193; 287; 230 |
| Median of orders due up to 0.2 s after the kill | 105; 114; 108 | 103; 140; 88 |
| From 0.2 to 0.5 s | 70; 106; 100 | 80; 138; 120 |
| From the term's start to the first logon | 25; 40; 33 | 19; 42; 16 |
| Longest gap without a child | 85; 105; 82 | 83; 115; 84 |
| Size filled, % | 98.0; 94.8; 97.9 | 98.4; 92.2; 96.3 |
| Surplus, cents | 2.70; 2.58; 2.58 | 2.68; 2.59; 2.51 |
| The peak: p99 of the 30 s with three takeovers | 138; 156; 146 | 140; 157; 147 |
| The longest of their gaps without a child | 82; 110; 101 | 85; 89; 101 |
| A replacement has the log, s after its start | 1.8; 1.8; 1.6 | 1.6; 1.6; 1.6 |
| It has replayed that, and follows the leader | 3.4; 3.4; 3.1 | 3.2; 3.3; 3.1 |
| The restart of all: first acknowledgement, s | 5.3; 5.2; 5.1 | 5.4; 5.8; 5.6 |
| Normal, s | 13; 11; 10 | 10; 10; 10 |
| Refused | 424; 305; 217 | 241; 213; 278 |

- **The short turns (`0e229e30`) are the suspect.** Orders due 0.2 to 0.5 s after the kill were slower in all three pairs, and small slices get less done. No run of their own cleared them, so they were reverted. [A later run](#a-shorter-replay-and-two-suspects) timed them apart.
- **Six compilers** began about 0.4 s later, and were normal up to 3 s sooner. Only the disturbed pair shows that much, so the options stay.
- **No election was needless.** Outside the faults, one heartbeat in all these runs came within 10 ms of its allowance. An allowance that is 10 ms shorter would meet the gap's target more often, but minutes on a quiet host say nothing of a busy one.

## A shorter replay, and two suspects
These ran at `a393e01f`, six turns on 32 AMD EPYC cores. All twelve audits were clean. **The host withheld 334, 216, 410, 163, 114 and 139 s from the turns, so only large differences mean anything.**

On 20 cores, the rush ran as above with seeds 700610 to 700612, in turn without and with the short turns alone.

| Ms unless marked | Without | With `0e229e30` |
|---|--:|--:|
| p99 to done | 380; 2,633; 275 | 1,170; 725; 479 |
| The hot shard's median just before the kill | 129; 684; 56 | 611; 38; 43 |
| Of its orders due 0.2 to 0.5 s after | 277; 1,509; 144 | 514; 303; 286 |
| From 0.5 to 1 s | 266; 2,081; 83 | 743; 483; 398 |
| Refused | 817; 375; 0 | 0; 0; 0 |

Only the last pair is comparable. It agrees with the suspicion, and one pair is no proof. The short turns stay reverted.

On the other 12 cores, the peak ran with seeds 700620 and 700621. Its leader got a slow disk for 6 s, and then the leader's links took 35 ms for 6 s. Three followers were then replaced with empty disks, and all routers were killed, and started again on all 32 cores.
Each design had two turns: the first and fourth, the second and fifth, or the third and sixth.

| Seconds unless marked | Unchanged | Snapshots four times as often | `MaxTenuringThreshold=1` |
|---|--:|--:|--:|
| A replacement follows the leader, after its start | 3.6, 3.1, 2.8; 3.7, 2.5, 3.3 | **3.3, 2.5, 2.5; 2.8, 2.5, 2.4** | 4.5, 4.6, 3.1; 3.6, 2.5, 2.8 |
| The restart of all: first acknowledgement | 4.8; 5.1 | 5.6; 5.3 | 5.1; 5.8 |
| Normal | 9; 11 | 14; 11 | 10; 12 |
| Refused in the whole run, orders | 150; 177 | 349; 200 | 165; 345 |
| Routers' µs an order | 8,582; 8,966 | 9,414; 9,083 | 8,588; 8,916 |
| The slow disk moves the lead after | Not in 6; 3.9 | 4.2; 4.2 | Not in 6; 4.2 |
| The slow links do | Not in 6; 4.3 | 3.8; 4.4 | Not in 6; 3.7 |

- **More snapshots met the replacement's target five times in six,** against twice. The log between two was half of the state's size, where it is twice that. It is `a92fe21b`, and was reverted: it did nothing for the restart of all, and we did not time its cost on a large desk, where [a snapshot already delays orders](brokers-customers.md).
- **A threshold of 1 showed no gain** for the restart of all, so 0 stays.
- **In the two most disturbed turns, neither fault moved the lead.** We suspect that the leader counted as overloaded, which leaves its links and disk unjudged. We did not trace it.
- **When all routers of three shards were stopped together,** two of them passed leads back and forth for up to half a second, in as many as about 100 terms. Each asks the other to take over until it leads nothing. The traffic had ended by then, and this is not fixed.

## The targets
| | Target | 0.6.0 | Now | For a miss, the designs that were measured |
|---|--:|--:|--:|---|
| `failover`, p99 in ms | 130 | 160 to 217, and once 1,658 | **Met:** 115 to 129, at `a0d4edc0` | Both ways of warming a successor [were built and compared](warm-successor.md#three-ways-to-be-warm). |
| Longest gap without a child, ms | 80 | 98 to 185 | **Missed:** 82 to 88 at `a0d4edc0`, and 85 to 101 on twelve cores | Short turns with a cheaper copy: 85 to 101, against 82 to 110 without. [Dialling early](standby.md#dialling-early) gained nothing either. |
| A sick leader is replaced, s | 5 | Never, in two cases | **Met in 8 of 12 real faults** of disk or links, at 3.7 to 4.4. The other four, on a disturbed host, outlasted 6. [Half of the CPU](stalled-or-starved-leader.md) took 3.4, and loss towards the venues once took 5.4. | In the simulator only. Three slow seconds: at most 4.1. Two: at most 3.3, reverted. |
| A replacement votes, s | 3 | 30, with 4 million orders | **Missed:** 3.1 to 3.3, and 2.5 to 3.7 on a disturbed host. The archive was small. | Voting before the archive is copied: a median of 3.2. That with more snapshots: 2.5, reverted. |
| `outage`: normal after, s | 9 | 14 to 16 | **Missed:** 12 to 13 on 16 cores, and 9 to 13 on 32 | On 32 cores, 10 with six compilers, 10 and 12 with a tenuring threshold of 1, and 11 and 14 with more snapshots. [Rehearsing during the replay](warm-successor.md#a-restart-of-all) showed no gain. |
| Nine routers' rate, against three's | 2.4× | Not measured | **Missed:** nine never had a p99 under 100 ms | [Four designs](separate-machines.md#three-routers-and-nine), whose p99s at 6,000 a second were 236, 278, 163 and 241 ms. |
| Orders refused while a shard is added | None | Cannot add one | **Met:** none in six runs | |
