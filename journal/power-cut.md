# Coming back from a power cut of all

## The problem
On three 4-core machines at the peak, with TLS, a 4 s cut was 12.7 s without an acknowledgement and 22 s from normal. With three shards
trading was not normal within 31 s. Orders keep arriving, so each second of the start also adds most of a second of backlog.

## Where the start went
A lone router on four cores, from the launcher until it led. A profile of its threads gave the shares.

| Cost | ms | What was done |
|---|--:|---|
| Netty loaded Bouncy Castle, from a signed jar that the class archive cannot hold, to read one key. Each TLS context also stretched an empty password. | 500 | The JDK reads PKCS #8 keys, and the store in memory is JKS. |
| The shard loaded and linked Jackson, the ledger and Raft only after the main thread had finished. | 250 | The rehearsal begins with the process, on an idle core. It gives way before the replay: left running, it took 3 s of a starved router's time. |
| The launcher started a JVM to check the archive. | 150 | The router's own JVM checks it. |
| Each log looked at 16 MiB of preallocated zeros, byte by byte. | 130 | It compares blocks. |
| RocksDB unpacks its library. | 160 | Nothing. It would have to be written before the data folder is locked. |
| Touching the heap | 200 to 3,000 | Nothing: [not touching it failed](compiling.md#what-failed). The high figure is on a virtual machine whose host has taken the pages back. |

The first three took the start from 2.1 to 2.6 s down to 1.3 to 1.6.

## Starved compilers
The larger fault was [our own](compiling.md). HotSpot has one priority for both compilers. At nice 10 on a full machine the quick one got a third of the time
that it needed, so the routers went on interpreting, which kept the machine full. Shard threads then stalled for a second, and lost their terms.

Three shards on separate machines: four cuts in one run, 40 s apart, in this order. The first also met a load whose own code was cold. Both audits passed.

| Compilers | Ports open | First acknowledgement, s | Normal, s |
|---|---|--:|--:|
| One of each, not niced | Once orders can be taken | 9.3 | 16.4 |
| **The same** | **After the replay** | 8.2 | 11.4 |
| The quick one alone | Once orders can be taken | 8.7 | 14.4 |
| Three, niced, as before | After the replay | 10.2 | 19.4, with two needless elections |

With two cores a router on one machine, and three shards, niced compilers were not normal within 28 s in any of four variants; the quick one alone was in 23.
On one shared 8-core machine the choice cost nothing that we could see: `failover.yaml` had a p99 of 238 and 293 ms against 308 and 286, and `order-path.yaml` at 4,000/s had 87 against 88, after more slow seconds in its ramp.

## Handing shards back
A shard's first choice asked for it after 10 s, which was mid-storm. It now also waits for the end of its rehearsal, or a minute. The rehearsal takes only spare
time, so its end says both that the code is warm and that the machine is calm. This was on in all the runs above, and was not measured alone.

## Beside a standing book
`standing-book.yaml` with 50,000 orders and its readers. **The target of 30 s is missed.** The replay takes 3 to 4 s. Then no order is taken until the venues have
listed their children, or 8 s have passed, and they always pass: a cold leader reads about ten pages of 200 a second from each venue.

| Design | First child, s | Normal |
|---|--:|---|
| The changes above; three cuts 42 s apart | 19 to 21 | Not before the next cut; after the last, in 26 s, with 34,000 orders left |
| Ports closed until orders can be taken, or 12 s; two cuts 45 s apart | 19 to 20 | Not before the next cut. The lists took as long, and the storm came afterwards. |
| **The first, and a restart's list is waited for 3 s a page, and compared a page at a time;** one cut | 20.3 | 38 s |

A page that took over half a second used to end the wait for the list, and each resting child was then asked about: 14,000 queries at one venue.

Two more things slowed the lists, and were changed together. `MeteredNetwork` gave a venue as little as 0.3 ms a turn, to protect orders that could not be taken anyway; while the shard
is closed it now gives 20 ms. And a page was asked for again after about 50 ms, which is less than a cold leader takes over one; the wait now follows the last page's time.

These are three cuts each, on other machines with four cores a router, by SIGKILL with the witness removed, and with 35,000 to 42,000 orders open. **The old code also met
the target there,** so they do not show that the 38 s is mended. The old code's later cuts were also slower to find a leader, which the change does not touch.

| | Lists, s | First child, s | Normal, s | Refused |
|---|--:|--:|--:|--:|
| Before | 5.7, 4.0, 5.2 | 14.5, 16.1, 15.2 | 18.5, 20.2, 18.2 | 7,045, 8,671, 7,964 |
| **After** | 3.8, 4.4, 3.0 | 11.5, 13.0, 13.4 | 17.5, 19.2, 16.2 | 2,040, 2,156, 869 |

Not tried: overlapping pages, refusing at the fronts while the shard is closed, and a snapshot after less log.

## Results
Separate machines, at the peak, with TLS. Both audits passed every run.

| Cut of all for 4 s | First acknowledgement, s | Normal, s |
|---|--:|--:|
| One shard, twice in one run, after ten faults of one router | 9.7, 9.7 | 15.5, 19.4 |
| Three shards, above | 8.2 | 11.4 |
| Three shards, at the end of [Three's timetable](fault-checks.md#the-repeat-for-030), with no outside client | 12.0 | 26.5 |

In the last, the slowest machine won all three shards, and lost one for a moment to a needless election. A first choice that is still replaying 200 ms after
another loses its shard, and now gets it back later than it did. Two ways to keep it were measured and dropped. Each had six kills of all for 4 s, with three shards and the
whole lab on one 8-core machine.

| First election after a start | Won by the first choice | Normal, s |
|---|--:|--:|
| **As it is** | 8 of 18 | 11 to 24, median 15 |
| The others wait 1 s longer | 9 of 18 | 13 to 17, median 15 |
| The same, and a first choice with a shorter log fetches the rest | 7 of the 16 that we read | 15 to 23, median 18 |

The routers' starts ended up to 3 s apart there, so a second is too little, and a longer wait would hold up every start with a router missing. Neither was run on separate machines. Both are in commit `d6090394`, and the closed ports in `6ee34fdb`.

The ten faults of one router had gaps of 83 ms at most in acknowledgements and 165 in children, and were normal within 1.5 s.

## Not built
Resuming TLS sessions across a restart. The load's traders keep no sessions, and answering hellos was a sixth of the API threads' time.

## Refusals in the last second
`outage` seemed to refuse more than in 0.4.0. One pair on 14 cores, with seed 91001, showed no loss: 74 were refused and trading was normal after 10.5 s, where 0.4.0 refused 88 and took 12.5 s.
Two thirds of the 74 were orders whose own `expireAt` had passed. The rest got 503 between a port's opening and the first election.
A front gives up on a shard after 1.5 s without a leader, and had spent that time while its own log was replayed. The wait now begins again when a voter returns, and a submit whose key cannot be confirmed yet waits with it.

## What is left of a start
These are from one profile of the router that became leader after `outage`'s kill. The steps came one after another.

| Step | ms | Now |
|---|--:|---|
| The command line, logging and the cluster's file | 410 | |
| BoringSSL | 130 | On another thread (`HeadStart`) |
| RocksDB's library | 145 | The same, if the temporary folder allows programs |
| Opening the archive | 295 | |
| Jackson learning and reading the snapshot's types | 160 | Learned on another thread |
| The rest of the snapshot, and the log | 470 | |
| Waiting for a second router, the election and the logons | 750 | |

The leader's thread was then 87% busy for five seconds, at about 1,200 orders a second, and no method of its own took over 4% of that. So the target of 6 s is out of reach of small changes:
2 s down and 2.5 s of starting leave 1.5 s for 4,000 orders, on code that is still being compiled.

## Beside 0.4.0 on 32 quiet cores
**The recovery is slower than 0.4.0's,** which the one pair above did not show. These runs alternated, with the leader killed at second 5 and all routers at second 20. Every audit passed.
The new code is `bbedbe5a`, with the fix to the rehearsal from `0dd94db8`. `HeadStart` was not timed by itself.

| Seeds 91021 to 91023 | Failover's gap in acknowledgements, ms | In children | First acknowledgement after the outage, s | Normal, s | Refused |
|---|---|---|---|---|---|
| 0.4.0 | 47, 71, 75 | 77, 76, 90 | 4.4, 4.9, 4.5 | 8, 10, 8 | 65, 152, 87 |
| New | 74, 79, 82 | 84, 89, 96 | 6.0, 5.0, 4.8 | 14, 10, 13 | 207, 53, 95 |

## Why it is slower
**A cold leader takes its backlog more slowly than 0.4.0's did, and the backlog is then mistaken for a flood.** The last two sections say what became of each. These runs are of `0ab3321b` with seed 92041, and each one on real processes had a clean audit.

**No timer or routing rule holds it up by itself.** In the simulator, where computing takes no time, 95% of the `ioc` orders of the first half second after the restart ended within 104 ms, against 0.4.0's 192.

**One real run on 14 cores** was normal after 14 s, and refused 593 orders. The machine's other cores were busy.

| Seconds after the kill | What happened |
|---|---|
| 4.9, 5.8 | The election, and the first acknowledgement. |
| 6 to 10 | The leader took 836 orders a second, while 667 kept coming and about 3,800 were waiting. Its thread used 0.8 of a core, and its optimiser 0.9. |
| From 6 | Clients that had no answer sent 300 to 570 repeats a second, for four seconds. |
| 7 to 13 | Fronts answered 429. From second 10 the leader [dismissed](dismissing-repeats.md) orders too. These two made 402 of the refusals. |

**Runs on nine cores that other work shared** had a quarter of the book updates. They are in the order of their running. The first three figures cover five seconds from about the first acknowledgement.

| Routers | Cores that the lab got | Acknowledgements a second | The leader's thread for each, ms | Normal, s | Refused after the kill |
|---|--:|--:|--:|--:|--:|
| New | 5.6 | 414 | 0.96 | Not within 23 | 7,097 |
| New, without the fronts' check for a jam | 5.8 | 400 | 1.01 | 22 | 6,832 |
| 0.4.0 | 6.8 | 1,091 | 0.57 | 16 | 155 |
| New, with 0.4.0's compiler options for routers | 7.7 | 805 | 0.76 | 15 | 837 |
| New | 7.7 | 668 | 0.83 | 17 | 2,311 |
| 0.4.0 | 7.3 | 1,225 | 0.52 | 13 | 91 |
| New, without the check for a jam | 8.2 | 440 | 1.27 | 16 | 5,039 |

0.4.0 refused nothing with a 429.

- **`Throttle.jammed` begins the flood.** A temporary log line showed it firing on four fronts, each of which had been offered 475 to 710 submits a second for 2 s. Its comment says that an outage's backlog stays below that pace, which is untrue.
- **Taking that check out is no fix,** though it was our first guess. The leader then began a flood itself, later, and about as many orders or more were refused.
- **The compiler's options explain a part at most.** One run with 0.4.0's closed a quarter of the gap in the rate, which is within the spread of these runs.
- **The rest of the leader's cost is not explained.** A profile of its first 8 s had only 134 samples: 31 in applying the log, 25 in venues' reports, 16 in routing and 11 in taking submits. The time for each acknowledgement also includes fixed work and repeats.

## Telling the backlog from a flood
We expected that a backlog drains and a flood grows, so that a front need only watch its queue. Logging each front through one real recovery showed otherwise.
The busiest was offered 1,164 submits in its first 1.5 s, and then about 400 a second, repeats included. Its queue grew for 4 s, to 1,624, stood near 1,200 for two more, and only then drained.
For those seconds it looked just like a front of `ten-desks`.

| Option | Verdict |
|---|---|
| Call it a jam only while the queue grows | Not enough. This queue grew for twice as long as a front waits. |
| Excuse every new leader's first seconds | Not built. A flood would go unchecked after each election, and so would a cold `ten-desks`. |
| **Excuse three times the length of the outage, up to 10 s, if orders were waiting. Otherwise add the queue's growth to the pace.** | Chosen, as `JamDetector`. |

A router that has just started assumes the longest outage. Counting growth replaces the special case for very slow answers: 550 orders a second are a jam if 125 are answered, and 700 are none if 900 are.
The leader had the same fault, since it cut any queue of 1,500 that was 10 s old. It now bears one for as long as it loses a tenth in each 2 s.

`FloodTest` restarts all routers under a slow path, and `OrderQueueTest` drains a backlog slowly. Both fail without the change. `JamDetectorTest` replays the front above.

After a power cut, the excuse ran out too soon. It began at the election, though the shard takes no order until the venues have listed their children. And it was lost if no order came within 2 s, while `/v1/ready` still failed.
A front now counts a closed shard as one with no leader, so the time begins at the reopening. `ShardClientTest` stages that. Routers that are still falling behind 10 s later refuse as in any flood, since the orders would otherwise time out in doubt.

## A long backlog is still cut
That fix did not stop the refusals. These are one run each on 12 cores of a crowded machine, at the peak's orders with 50,000 updates a second, TLS, and a reboot of all for 4 s. The seed was 5403, and every audit passed.

| Code | Refused | Of those, with a 429 |
|---|--:|--:|
| `4c5f2aad`, before | 2,697 | 1,722 |
| **The excuse begins at the reopening** (`74543c60`, which has other changes too) | 2,333 | 1,701 |
| A leader's 10 s for a stuck queue also begin after its first 10,000 orders (`0296e7b5`, reverted) | 2,496 | 2,061 |

The routers were taking over 1,000 orders a second, so the backlog was draining. The last run logged who began the flood, and it was the leader, by its rule for pace.
It had been offered 30,739 submits, the last 20,952 in 9.7 s, because clients repeated their unanswered orders. So the guess of the rule for a stuck queue was at best half right. An inherited backlog's pace [no longer counts](bugs/z2-storms-and-backlogs.md) while the leader keeps up.

## The cold leader beside 0.4.0's
These runs of `e92f8c9f` were a shorter `outage`: the kill came after 8 s of traffic, 15 s followed it, and resting orders lived 8 s at most. Two ran at a time, each on 16 of 32 AMD EPYC cores, with seeds 55111 to 55113.
Every audit passed. The host withheld much of the processors' time from the first seed's runs, whose figures are in brackets.

| Routers | First acknowledgement, s | Orders taken in seconds 6 to 8 | Normal, s |
|---|---|---|---|
| 0.4.0 | 5.1, 4.9, 4.7, 4.9 (7.1, 5.6) | 3,629, 4,145, 4,072, 4,081 | 11, 10, 9, 10 (never, 14) |
| New | 5.6, 4.6, 5.2, 5.1 (7.3, 5.7) | 2,026, 2,667, 2,794, 2,914 | 14, 12, 12, 13 (never, twice) |
| With 0.4.0's compiler options | 5.0, 5.0 (5.5) | 2,798, 3,185 | 11, 11 (13) |
| With only its reports every 2^17 calls | 5.4, 5.3 (7.4) | 2,098, 2,828 | 14, 13 (never) |
| With six compilers | 5.4, 5.9 (6.3) | 2,181, 1,769 | 12, 13 (never) |
| With the quick compiler alone | 4.3, 4.5 (4.7) | 3,195, 3,051 | 12, 14 (12) |

**Seventeen of the new code's 18 runs had no 429 or 410.** The other was the most disturbed. Its leader took 490 to 620 orders a second while 667 kept coming, and about 5,400 were refused. 0.4.0 ran beside it, and gave 368 a 429.
The other refusals were of orders whose own `expireAt` had passed, and up to 108 with a 503.

**The recovery is still about 3 s slower than 0.4.0's, and the compiler's options explain about two of them.** Rare reports alone gain nothing, which points at [leaving out rare branches](compiling.md#the-defaults-again).
A backlog takes branches that the replay never did, and the code that lacks them is thrown away. In one profile of each, the leader's thread spent 13% of seconds 1 to 5 of its term in the interpreter, against 6% for 0.4.0 and 7% with its options.
The options were kept, since with 0.4.0's a cold `order-path` had refused nine times as many orders. `PerMethodTrapLimit=1`, which should throw each method away less often, was not tried.

The rest has no large part. Positions take about 3% of the thread. The rehearsal is not to blame: in the leader's first 5 s it worked less than 0.4.0's did.
A slower start also feeds itself, since clients repeat an order that has had no answer for 6 s. The profiled runs had 2,600 such repeats, against 0.4.0's 400.

## Another search for the three seconds
**The target of 6 s is still missed, and 0.4.0 is still quicker.** These are single runs of a shorter `outage`, on 12 cores of a busy machine. The kill came after 8 to 14 s of traffic. Each audit was clean.

| Routers | Seed | First acknowledgement, s | Normal, s |
|---|--:|--:|--:|
| 0.4.0 | 83101 | 4.7 | 9 |
| `bc576656` | 83101, 83102 | 5.8, 5.2 | 12, 12 |
| That, with `Tier3LoadFeedback=1000` | 83102, twice | 6.0, 5.7 | 14, and not within 15 |
| That too, and less inlining by the quick compiler | 83102 | 5.1 | 13 |
| `bc576656` with the quick compiler alone | 83102 | 4.2 | 9 |
| 0.4.0, profiled | 83103 | 5.4 | 11 |
| `6b34d0d4`, profiled | 83103 | 5.9 | 14 |
| `6b34d0d4` with 0.4.0's compiler options | 83103 | 4.6 | 11 |
| `6b34d0d4` held at the tier that only counts calls | 83103 | 4.4 | 10 |

We had guessed that the quick compiler's queue was the limit, since a quarter of the leader's thread was in the interpreter. Compiling sooner did speed up a lone rehearsal a little, and made the outage worse.

Profiling and optimising cost two or three seconds here. In its first 5 s a router compiled 2,500 methods for profiling, and each router's optimiser took about two thirds of a core. We found no supported way on JDK 17 to hold both back for only the first seconds.
Without them, trading was still not normal before 9 s, so 6 s needs a cheaper order as well.
The leader's own profile is flat. Opening the archive, reading the snapshot and the replay took 0.87 s of its thread, against 0.58 s in 0.4.0.

**The class archive lacked the FIX port,** since its tour traded only over HTTP. It now places an order over FIX too. A lone restarted router then loads about 385 classes from outside the archive, where it loaded 560.
On two cores its first FIX logon and order took 70 to 226 ms (median 100 of ten), against 140 to 408 (183).
That is too little to show in the outage. With seeds 83104 and 83105 it was normal after 13 and 12 s, against 12 and 12 at `6b34d0d4`.

**A false alarm.** A cold leader, like one with slow links, misses its children's deadlines until it has learned the delay. Up to three venues were then reported as rejecting every child. Such refusals now count only once they have gone on for 5 s.
