# A successor that is warm, and has little else to do

## The problem
A leader's death at the peak doubled `failover`'s p99, to 177 ms against a target of 130. The rush with the leader's death was also [`big-night`'s slowest part](timings-after-less-work.md).
The gap itself is about 50 ms. The rest is the time that the successor needs to work off the gap's orders while new ones come, and that grows without bound as its thread nears full.

A study of 0.6.0 on twelve cores found three causes. Orders due 0.1 to 0.4 s after a fault took a median of 89 to 123 ms, against 23 to 42 if the successor had led before.

- **Cold code.** At first 20% of the thread's time was interpreted and 30% was the quick compiler's, against 2% and 10% after 8 s.
- **The wrong successor.** A freshly restarted router won 12 of 39 elections. Entries were held back from one follower, so the other's longer log overrode the leader's order.
- **One-off work,** which is small at 3,000 contracts and 1,800 traders.

The study tried these, one or two runs each. The host withheld up to 1.8 cores, which swamps small differences.

| Option | p99, ms |
|---|---|
| Unchanged | 176, 188, 625, 1,269 |
| The first in line gets every entry at once | 222 |
| A more varied rehearsal, in four rounds | 193 |
| Putting off the passes over contracts | 217, 1,473 |
| No traps for unseen branches | 200 |
| Twelve rounds, even while leading | 320 |
| The first three together | 164, 248 |
| JDK 25 | 249 |
| JDK 25, with an AOT cache recorded from a real takeover | 165, 135 |

## One-off work in `big-night`
We had guessed that `big-night`'s successor ran cold code too. But with three shards every router already leads one, and only 5 to 11% of its time was interpreted.
A profile of one takeover, at a third of the rate on twelve noisy cores, showed work that grows with the desk instead. The times are the thread's, and about twice a quiet machine's.

| Work | ms | What was done |
|---|--:|---|
| Each FIX logon counted all sessions twice, and the dead router's traders all log on at once | 110 in the first 2 s | It first looks whether this trader has many. |
| The first comparison of every contract's listings | 40 | A large desk's first pass looks only for closings. |
| Two passes over every contract's last market | 27 or more each | One is enough unless the desk has changed. |
| Copying the ledger, before the first logon | 31 | Traders' indexes are shared until they change, and rows are copied without being listed. |
| Listing the whole small state, to read the logged cancels | 3 | It reads those alone. |

These runs are `big-night` cut down to its second rush: 30 s of warm-up, then 8 timed seconds with the burst at 2 and the kill at 4. So their p99 is that of the rush, and not of a whole night.
The two versions took turns on all 32 AMD EPYC cores of a virtual machine, with seeds 771200 to 771202. "Before" is `0233dc09`. "After" adds these cuts and the longer rehearsal below, which were not timed apart.
All six audits were clean, and nothing was refused.

| | p50 / p99 to done, ms | First logon, ms into the term | Median of orders due 0.6 to 1.2 s into it | Size filled, % | Surplus | Withheld, s of 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 40 / 1,033 | 69 | 303 | 92.7 | 2.456 | **486** |
| After | 26 / 210 | 33 | 72 | 97.3 | 2.577 | 25 |
| Before | 29 / 497 | 54 | 130 | 92.5 | 2.415 | 8 |
| After | 26 / 279 | 37 | 62 | 94.9 | 2.546 | 23 |
| Before | 32 / 962 | 68 | 241 | 88.4 | 2.473 | 7 |
| After | 28 / 217 | 32 | 70 | 93.0 | 2.416 | 8 |

Only the second pair is fair. The host withheld much from the first run, and in the third "before" the dead router led two shards. **That pair's p99 fell from 497 to 279 ms,** which is still far from the calm 70.

## Three ways to be warm
| Design | Verdict |
|---|---|
| **The right successor, and a longer rehearsal.** The first in line gets every entry at once. The rehearsal has uneven sizes, late reports, rejects and rushes, and repeats three times while the router only follows. | Chosen. |
| Followers plan real orders against their real books, and discard the plans. | Built in `eca3bcbe`, and reverted. It reaches only the planner, about a quarter of a leader's time. |
| **An AOT cache on JDK 25,** which the launcher records from `ClassTour` and ten more rehearsals. | Kept, for a small gain. It takes 100 MB, and about a minute to make. Older JDKs keep the plain archive. |

Two clusters ran `failover` at a time, each on 16 of a virtual machine's 32 AMD EPYC cores, with seeds 771100 to 771102. "Before" is `85b929ae`. The others have the longer rehearsal and the first three cuts above.
All twelve audits were clean, and nothing was refused. "Withheld" is how long the machine's cores waited for the host's, of about 1,600 s used by both clusters.

| | p99 to done, ms | Withheld, s | `ioc` orders over 100 ms, due 0.15 to 3 s after each takeover | Size filled, % |
|---|---|---|---|---|
| Before | 212; **175**; 214 | 17; 2; 119 | 56, 181, 213; **135, 101, 19**; 300, 65, 94 | 92.9; 95.0; 94.1 |
| Longer rehearsal | **153**; 196; 1,391 | 1; 56; 471 | **34, 8, 24**; 131, 26, 55; over 800 | 93.6; 94.4; 91.8 |
| That, with shadow planning | 160; **137**; 180 | 17; 2; 119 | 30, 14, 46; **28, 24, 18**; 156, 37, 33 | 93.5; 95.3; 93.5 |
| That, on JDK 25 with the cache | **140**; 205; 1,088 | 1; 56; 471 | **27, 17, 20**; 27, 27, 51; over 500 | 94.0; 94.9; 91.5 |

Each row has one quiet run, in bold. The first and third rows ran side by side, and so did the second and fourth.

- **The longer rehearsal ends the aftermath.** About 13 of those orders take over 100 ms in calm trading, so little is left for any other design to gain.
- **Shadow planning adds nothing that we could see.** Its quiet run had the lowest p99, but on another seed than the second row's, with as many slow orders after its takeovers. It costs followers CPU, and needs a second `Leader` with inert connections.
- **JDK 25 with the cache** was 12 ms better in the quiet pair, and had fewer slow orders after the takeovers in the next. Its first rehearsal ended in 15 s, against 19. These runs cannot tell the cache from the JDK.
- **The target of 130 ms is missed** in all of them. They came before the cheaper copy of the ledger.

## The gap
In the quiet runs, from the last acknowledgement, in ms:

| | Until the term begins | Then until the first logon | Or until the last |
|---|--:|--:|--:|
| Before | 43 to 62 | 25 to 38 | 39 to 71 |
| With the longer rehearsal | 43 to 50 | 15 to 27 | 39 to 53 |

Of the first column, the election takes 5 to 13 ms, and the rest is the silence that followers must bear. These ways to shorten that were rejected by reasoning.

| Option | Why not |
|---|---|
| Take a closed connection as proof | It already is. But the kernel frees a killed process's memory before it closes its sockets, and a paused or unpowered router closes none. |
| Heartbeats every 5 ms | Bearing the same pause, it saves 2.5 ms. |
| A shorter allowance | The collector aims at pauses of 15 ms, and [a fixed 30 ms](failure-detection.md#options) caused needless elections. |
| A small child process that holds a connection, and dies with the router's first thread | It needs Linux, its own TLS and a second kind of process, and helps only with a kill. |
| Log on before the ledger is copied | The copy is now a few milliseconds, and the replies would have to be held. Logons already go in parallel, on connections that are dialled during the election. |

With no CPU cost at all, the simulator ends the gap's orders 10 to 55 ms after the term begins, because they wait for the farthest venue's logon. Real routers need about 125.
So what is left is the cost of an ordinary order, with a flat profile.

## A restart of all
**`outage`'s target of 9 s was not timed again, and is probably missed.** In a profile of one restart on twelve noisy cores, the shard's thread spent 0.3 s opening the archive, 0.5 s on the snapshot and 1.1 s on the replay.
The optimiser was busy throughout the backlog, and 10% of the leader's time was still interpreted.

| Design | Outcome |
|---|---|
| The standby skips the replay | Kept. It was 0.2 s of that replay. |
| The rehearsal goes on during the replay, to warm the leader's code | Not kept. Over four restarts at 300 orders a second, the first acknowledgement came after 6.7 to 8.8 s, against 6.2 to 7.0. The host withheld 71 s against 9, so this shows only that there was no large gain. |
| More compiler threads where a router has eight cores or more | Not kept. One run with four is below. It needs a quiet machine with cores to spare. |

Later runs of the same four restarts raise a doubt about `MaxTenuringThreshold=0`, which came in between. They ran in this order on a busy machine, and their audits were clean.
The load does much the same work in each, so its CPU may show a slower machine, or only more repeats.

| Code | First acknowledgement, s | Refused | The load's µs an order |
|---|--:|--:|--:|
| `853b3236`, with a threshold of 0 | 9.2 to 10.5 | 12,002 | 7,221 |
| That, with four compilers | 7.9 to 9.0 | 1,458 | 3,070 |
| `853b3236` again | 8.2 to 9.6 | 5,658 | 4,155 |
| `1c7f3f49`, with a threshold of 1 | 6.9 to 8.1 | 864 | 2,314 |
| `853b3236` with a threshold of 1 | 6.4 to 7.2 | 1,206 | 2,415 |

That is not proof. Alternating runs of `outage` on a quiet machine would settle it.
