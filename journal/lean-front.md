# A leaner front and audit trail

**The trail's thread now costs 20 µs an order, where it cost 247. The API's threads went only from 185 to 182.** Their targets were 15 and 150, so both are missed.
One API thread in place of two gave 145, and [became the default later](orders-on-each-machine.md#one-api-thread-on-four-cores). Leaner code saved the API 11% on a crowded machine, and nothing that shows on a quiet one.

## Method

All figures are µs of CPU for each order, from `threads.jsonl`, in `order-path.yaml` with three shards and both skews at 0.5. A third of the orders come over FIX. Everything shared 12 cores, so each router had two API threads.

Runs differ more than most changes do. So **each router of one cluster ran a different variant,** and its threads' time was divided by the submits in its own trail. With the same code, the three routers agree within 7%.

| Machine | Orders a second | Notes |
|---|--:|---|
| Crowded | 3,000 to 6,000 | Virtual Xeon cores, which the host often withheld. Everything costs about twice as much. Single runs, with async-profiler, `perf stat` and `jcmd Thread.print -e`. |
| Quiet | 8,000 | Twelve of 32 AMD EPYC cores. Three pairs of runs, each with 45 s of warm-up and 20 timed. |

## Counts, and the roofline

A skeleton with an order's whole I/O spends 43 µs on all threads at 40,000 orders a second, and 101 at 10,000. These counts are from the crowded machine at 4,000.

| For each order | Least possible | Before | Leaner code | And longer turns |
|---|--:|--:|--:|--:|
| API: system calls | 3 | 8.6 | 8.6 | 7.6 |
| Its writes | 2 | 3.0 | 3.0 | 3.0 |
| Its reads | 1 | 1.5 | 1.5 | 1.5 |
| Asking the kernel when a request came | 0 | 0.7 | 0.7 | 0.7 |
| Sleeps and polls | 0 | 2.7 | 2.8 | 1.8 |
| API: KB allocated | About 2 | 19 | 16 | 16 |
| API: µs | | 354 | 315 | 303 |
| Trail: KB allocated | 0 | 116 | 5 | 5 |
| Trail: µs | A few, for about 1 KB | 409 | 26 | 27 |

Counts were not taken for HTTP and FIX apart, and bytecodes were not counted. By the profile, an order over FIX costs the API up to 1.4 times one over HTTP. Its reports were 68% of the trail's thread.

## The trail

Its thread cost as much as the API's. Hashing was 42% of it, and patterns 38%. Most hashes were of the router's own ids and times in FIX reports, since each part of each long word may be a chosen key.

| Option | Verdict |
|---|---|
| No search in an accepted order, whose fields are in the ledger anyway | Not built. A key that is pasted as an order's account would reach the trail, which 0.6.0 prevents. |
| **No hashing of what nobody can have pasted** | Chosen. That is the router's own ids in a report, and a well-formed time in a field for one. The end of an ExecID is still searched, since an operator may have typed it. |
| **Remember harmless words,** by their hashes, until the desk changes | Chosen. Contracts, accounts and each report's ClOrdID are searched once. |
| **Scans in place of patterns,** and the gist cut from the answer's bytes | Chosen. The old patterns are the referee in `TextPartsTest`. |
| **A heap of senders,** in place of sorting them all for each 32 KB | Chosen. The sort was about 4%, under the lock that the API's threads take. |

These went in together (`fa120639`), so the shares above are the only measure of each. A FIX report is still turned into a string before it is written.
One key that 0.6.0 hid is now written: one that nobody has used at this router, and that is itself a part of such a time.

**The scenario's ids are short.** A new id as long as a UUID still takes 231 hashes, or some 20 µs by estimate. Only a desk that knew its chosen keys' lengths could avoid that.
Compressing the files costs another 10 µs or so, on its own thread, as before.

## The API's threads

The profile is flat: the kernel is a quarter, and no Java method has 2%. Each of 1,800 traders' connections is used about twice a second, so its objects are probably out of the caches every time.
The gain of each change by itself is too small to time. These are shares of the API's threads in profiles before and after.

| Change | Commit | Before | After |
|---|---|--:|--:|
| A stream's frames go to the channel in one buffer, with no tasks. This leaves out the system call. | `bc391d22` | 4.5% | 1.8% |
| The usual body is read without Jackson, and its price without a pattern | `fa0c47ac` | 4.4% | 2.1% |
| A connection's repeated head is decoded once, and its key read once | `889d7278` | 3.6% | 2.7% |
| A FIX session's requests wait in linked lines | `6fac959e` | 2.8% | 0.5% |
| A front's refusals get no stack trace. This is in a flood. | `d453bcf5` | 4.0% | Not profiled |
| FIX's form is checked without patterns | `dc575a3c` | 0.7% | Not profiled |
| JSON's numbers and times check for room once | `0233dc09` | 1.4% | Not profiled |
| The usual time is read without the general parser. This is in `desk-peak`. | `63c98337` | 1.3% | Not profiled |
| Probes share a check for 50 ms. This is of the probes' thread, and each check also woke all the others. | `d312fffe` | 24% | Not profiled |

[An earlier parser of our own](api-cost.md#submits) skipped the limits and pipelining. `RepeatedHead` only stands in for the decoder, so every guard after that still runs. It is used only while `RequestBounds` knows that the decoder holds nothing.

In `desk-peak` on the crowded machine, the API cost 1,296 µs on the old router, and 1,008 and 1,153 on the two new ones. The trail cost 361, and 65 and 68. There the API's threads sleep or poll about seven times for each order.

## Turns

A busy router's fronts took a turn every millisecond. `FrontRest` (`7514e37c`) stretches that to the whole cycle of 3 ms, as the thread's own work goes from 10% to 30% of its time.
The thread's load alone was rejected as the signal, without a run: one caller who sends request after request would fill a quiet router's thread, and then wait for its rests.

| Quiet machine | Withheld, s | Refused | p50 / p99 to done, ms | Trail | API: router 0 / 1 / 2 | Shards | Routers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Seed 690101, before (`735b6971`) | **170** | 127,176 | 12,547 / 30,941 | 140 | 159 / 162 / 170 | 175 | 1,781 |
| After | **178** | 40,637 | 146 / 12,548 | 22 | 198 / 178 / 138 | 312 | 835 |
| Seed 690102, before | **200** | 182,387 | 11,484 / 28,268 | 128 | 159 / 169 / 158 | 173 | 1,987 |
| After | **109** | 29,895 | 21 / 75 | 20 | 189 / 174 / 143 | 398 | 821 |
| Seed 690103, before | 0.1 | 0 | 25 / 108 | 247 | 183 / 181 / 191 | 347 | 994 |
| After | 1.3 | 0 | 18 / 69 | 19 | 194 / 182 / 145 | 424 | 864 |

"After" has leaner code on router 0, longer turns too on router 1, and those with one API thread on router 2. Every audit was clean. Threads are for each submit, refused or not, and the last column is for each accepted order.
**Only the last pair is fair.** In the others the host withheld CPU, and a refusal is cheaper than an order.

- **Longer turns save 6 to 10% by themselves,** in all three runs. A request, a cancel too, can now wait 3 ms at a busy front in place of 1. That cost was not timed apart.
- **We guessed that leaner code would show by itself. It did not:** 194 against 183. The shards' threads rose too, by a fifth, with no change to them. The trail had freed two cores, and the likely reason is that threads with room take more and smaller turns.
- **One API thread saves another fifth,** and meets the target. It is `183a39bf`, reverted in `78d74333`. [Storms of reconnections](storms-of-moves.md) are why four cores have two, and no storm was run with one.
  The next design to try is to give new connections to one thread until it is busy, which could have both.

## Each call

`crossvenue calls` and a loop of the Python client's calls ran once for each version, on the crowded machine, at `0233dc09` with the longer turns. Times are the range of the calls' medians, in ms.

| Door | 0.6.0: empty | Full | Now: empty | Full |
|---|--:|--:|--:|--:|
| HTTP | 4.4 to 6.7 | 3.0 to 5.5 | 5.7 to 8.4 | 2.9 to 5.3 |
| FIX | 3.1 to 3.7 | 1.9 to 2.2 | 3.5 to 4.2 | 2.9 to 3.2 |
| Command line | 615 to 655 | 420 to 487 | 556 to 675 | 466 to 599 |
| Python: those, an order, positions, and an `ioc` order to its end | 3.9 to 14.6 | 3.1 to 9.6 | 3.8 to 12.3 | 3.4 to 9.7 |

A full desk has 100,000 resting orders, or 30,000 for Python. The runs were minutes apart on a machine whose speed varies by more than they differ, so they show neither a gain nor a loss.
The command line is still the slowest by far, and [what remains of it is a JVM's start](command-start.md). Nothing was changed for it. Python itself spends 1.2 to 4.3 ms of CPU on a call.
