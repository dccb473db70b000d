# A second thread for a leader

## The problem
One thread does all of a leader's work, so it limits a shard. These are shares of that thread when it was full, from one sampled profile of each.

| Work | `order-path` on one shard | `standing-book` |
|---|--:|--:|
| Admitting and planning | 25% | Over 30% |
| Judging reports, with their first application | 15% | About 15% |
| The committed ledger | 11% | About 8% |
| System calls on sockets | 12% | 9% |
| FIX and the other codecs | About 9% | Not counted |

No method of our own had over 2% by itself. The same commands cost several times what they do in `LedgerBenchmark`, which suggests that much of the time is waiting for memory.

## Options
| Option | Verdict |
|---|---|
| Split between the two ledgers | Not built. It would move about a fifth. The leader's handlers read the committed ledger and the archive throughout, the two ledgers extend the same `GrowingList`s, and the simulator finds no data races. |
| Give Raft a thread | Not built. Without its system calls it is a few percent. |
| Move the feeds, the venues' adapters and the fronts' links for good | Built as `c63767d0`, and reverted. It took the thread from about 310 to 220 µs a parent. But the planner asks an adapter for fences as it plans, and at the desk's peak the second threads took 655 µs a parent. |
| Move every socket, while the thread is full | Built as `176455b5`. It broke a rule about children: see below. |
| **Move every socket but the order sessions', while the thread is full** | Chosen. |

Only bytes cross, so every handler stays on the shard's thread and needs no lock. The second thread reads at most about 64 KiB ahead on each socket, and what waits to be written counts in the sender's backlog.
The sockets leave when the thread has computed for 95% of 100 ms, and return after a second below 80%. With 80% and 55%, a cold start left them away from a thread that was 70% full, for 0.27 cores. A shard with room pays for no second wake-up. Half of a campaign's seeds move them, and half of those keep moving them.

## Measured
One shard took 2,600 orders a second of `big-night`'s traffic on 14 cores of a busy host, which kept its thread about 90% full. The settings changed every 3 s within one run, whose audit was clean.
Each row is the mean of four windows of 2 s, and of three in the last. CPU is in µs a parent, and the total is of all three routers' shard, socket, log and API threads.

| Sockets moved | Other change | Leader's thread | Second thread | Total | To an acknowledgement, p50 / p99 ms |
|---|---|--:|--:|--:|--:|
| None | | 352 | 0 | 1,320 | 5.8 / 48 |
| All | | 337 | 157 | 1,501 | 3.0 / 10 |
| None | A cycle of 1.5 ms, for 0.6 | 362 | 0 | 1,195 | 6.5 / 24 |
| All | The same | 331 | 147 | 1,373 | 3.9 / 8 |
| None | Rests of 0.25 ms during commits | 350 | 0 | 1,302 | 5.4 / 27 |
| All | The same | 347 | 158 | 1,556 | 3.6 / 13 |

A second such run kept the order sessions at home, as the product does. Its rows have four or five windows.

| Sockets moved | Cycle, ms | Leader's thread | Second thread | Total | To an acknowledgement, p50 / p99 ms |
|---|--:|--:|--:|--:|--:|
| None | 0.6 | 355 | 0 | 1,352 | 6.6 / 26 |
| Links and feeds | 0.6 | 344 | 111 | 1,500 | 5.2 / 37 |
| None | 1.5 | 357 | 0 | 1,308 | 6.1 / 20 |
| Links and feeds | 1.5 | 347 | 111 | 1,438 | 4.5 / 24 |

We expected the leader's thread to fall by the system calls' share. It hardly fell, since it spent the time on more and smaller turns. **As it stands, the second thread takes 1.5 ms off the median and nothing off the p99, for 10% more CPU.** So it is used only on a thread with no room left.
The longer cycle saved 3 to 9% for under a millisecond, so [the cycle](cycle.md) now reaches its full length at 4,000 orders a second, and not 8,000. Rests during commits saved nothing.

Past the limit it did help. One shard of `order-path`, with both skews at 0.5, was offered 9,000 orders a second for 15 s after a ramp, on 14 cores of a machine that was doing other work.
`f273b42c` alternated with a copy whose sockets never move. Every audit was clean, with no election.

| Seed | Parents a second, one thread | Two | To an acknowledgement, p50 / p99 ms, one thread | Two |
|---|--:|--:|--:|--:|
| 933101 | 5,143 | 5,990 | 36 / 96 | 28 / 83 |
| 933102 | 4,566 | 5,241 | 40 / 104 | 32 / 103 |
| 933103 | 5,202 | 5,327 | 35 / 95 | 32 / 88 |

Each pair gained, by 2 to 16%, so it stays on. But one thread's own runs differ by 14%, so the size of the gain is uncertain.

**One shard is still far from 10,000 parents a second.** On that host, before the second thread, `order-path` held 4,000, and took only 2,700 when it was offered more. The rest of the thread is decisions and ledgers, which only a split by contract could share out.

## A rush
One shard was given `big-night`'s hot share: 2,100 orders a second, and 10,000 more on one contract within 5 s. It refused 3,975 and 2,199 in two runs, although the p99 to an acknowledgement was 0.8 s.
`OrderQueue` called any rush a flood after 3 s, and then refused its whole queue. It now bears a rush for up to 10 s while its orders can be let in before they time out, and other contracts' orders pass them.
The next run, with another seed, refused none, and had a p99 to done of 1.2 s. That is waiting in place of refusing, and adds no capacity.

## What went wrong
- **Children crossed the threads at first.** One could then leave after its deadline, so bytes that had waited 200 ms were dropped with their connection. But a dropped child looks sent.
  With the second thread forced on two cores and two Kalshi venues, a model-run tester had 73 of 2,460 orders paused for an operator, and none without it. Order sessions now stay.
- **A move took two trips through the full thread's queue of tasks,** and nothing was written meanwhile. Behind a queue of 40 ms, flushed bytes waited 95 ms. The socket now stays in use until the task that hands it over.
- **Moving a socket with unwritten bytes broke its TLS engine** in a test on real sockets, probably because Netty's old loop goes on writing. Only an idle socket moves, and thousands of moves have passed since.
- **The rehearsal failed,** since all of its loops are one, and a loop with a second thread gave no connection away.

## Deleted in 0.7.0
It was meant for a rush, but on 12 crowded cores it also ran at `desk-peak`. One sampled profile of 16 s there had 29,922 samples in the three routers.

| | Samples |
|---|--:|
| The leader's thread | 7,775 |
| Of those, waking the second thread to write | 168 |
| The second thread | 1,527 |
| Of those, the writes that it took over | 298 |

So it took 5% of the routers' CPU, and over half of what it saved the leader in writes went on waking it. With the earlier runs above, which never showed a shorter p99, that did not pay for 500 lines and a second way for every socket to work.
What is given up is the 2 to 16% that one shard gained past its limit. That was not measured again. A contract that fills a thread can now have [a shard of its own](../docs/growth.md#adding-a-shard).

A [wire thread](wire-thread.md) later took whole sessions and links, with their codecs, in place of their bytes.
