# Reads and streams from a router's own replica

## The problem
At `e997dd0` a shard's leader served every read and stream. With 100,000 resting orders and 2,200 reads a second, the simulator's
profile gave its thread 103 ms a second of books and lists, and 114 ms of encoding whole orders for streams (19 MB/s). On real
processes the median read took 35 s: reads and reconnecting streams shared one queue, and for 20 s every read that was served had
already timed out at its front. After a takeover, 600 streams had to follow again before any trader heard "done".

## Options

| Option | Measured | Verdict |
|---|---|---|
| Cache books for 100 ms on the leader | 14 to 19% hits | Too few, and stale. |
| Keep each order's JSON; write books by hand | 75% hits | Saves only time off the leader's thread. |
| A second thread on the leader for the fronts' links | The leader still stood at 91% at 10,000 parents a second | No. |
| Read from followers with a lease | Not built | No clock may confirm a leader. |
| Each router's own replica, after a read index | Prototype: a book 35 to 2.5 µs, a list 167 to 15 µs, streams 114 to 1 ms a second | Chosen. |

Three details were decided while building it.

- **Confirmations are paced at the leader.** Every book needs one, for its key. A gap at each front would still have left six fronts
  asking for rounds of their own, so the leader keeps a gap between rounds after a burst of 32. It was 3 ms, and is [now 0.5](#the-gap-between-rounds). A confirmation no longer hurries a log entry.
- **Reads queue at the front.** A deadline on the replica cannot see time spent in a socket. With 32 of a kind in flight, the rest wait
  where their callers are known, and one that is abandoned costs nothing.
- **Lag is judged by the front,** from the versions that all replicas announce ten times a second. A replica cannot know that it is behind.
  It is counted in the front's own checks, so that a pause of the process moves no stream. A stream that has caught up moves without a
  read index, so it goes on while its router cannot reach the leader.

Quotes stay on the leader. They depend on claims, venue sessions and learned terms, which no follower has, and a quote that ignored those
would promise size that an order cannot get.

## Measured
On a quiet machine of 8 cores for everything, at `d832f9a`, `desk-peak` ran once with and once without `standing-book`'s readers. It had a ramp, a fifth of
the feed and no standing orders. Books took 6.2 / 19.8 ms (p50 / p99) and lists 5.0 / 16.9. Time to done went from 19.0 / 61.0 to 21.3 / 64.6 ms.
The shards' threads used no more CPU, and the API threads 0.6 of a core more in all.

Everything else ran on four cores of a crowded machine, so the CPU figures mean more than the tails. "Before" is `304882c` and "after" is `aa9c3e3`.

| One run each: 2,000 books and 200 lists a second, 100 orders a second, 10,000 resting offered | Before | After |
|---|--:|--:|
| The leader's thread, cores | 0.58 | 0.39 |
| Each follower's thread | 0.15 | 0.16 |
| Book, p50 / p99 ms | 10.4 / 46 | 5.9 / 26 |
| List | 6.4 / 25 | 5.1 / 28 |
| `ioc` done | 25 / 82 | 22 / 75 |

Both runs refused about 8,200 orders while they were cold, so fewer rested than were offered.

A quiet desk pays one more hand-off between threads. At 200 orders a second with instant venues, the simulator's p50 / p99 to done was
1.05 / 1.31 ms before and 1.07 / 1.31 ms after, in the worst of three seeds. Three real pairs of runs showed only noise: p50 7.9, 6.5 and 4.0 ms before, and 8.7, 5.7 and 7.5 after.

With a trader on each router paging through 50,000 open orders in a loop (477 pages of 1,000 a second), a bystander's p99 acknowledgement went from 7 to 15 ms.

## Large orders
2,000 amendments a second over 200 quotes once spent 36% of the leader's thread on encoding orders that grew with each one. Sending only the
change would need each front to keep every order's last state. It already has one within reach, in its replica, so the leader names the version
and the front reads that. Encoding then left the profile, and a walk over all of an order's children came first (28%). With that gone too, at `c3966a1`, the bystander's
p99 was 226 ms in a first run and 48 ms in a second, against 970 ms at `e997dd0`. The answers' JSON, up to 59 KB, remains.

`crossvenue bystander` now repeats this and three other stresses. It found one more walk: each late report about a finished order went through all of its fills,
in search of an operator's. On four crowded cores, the p99 beside 60,000 fills was 181 and 649 ms with that walk, and 37 ms without it.
On a quiet machine of 8 cores, one run gave p99s of 34 ms beside the amendments, 46 beside the fills, 11 beside orders under a position limit and 8 beside lists.
With a heap that was not touched in advance, the first two were 60 and 61 ms, and collections took up to 45.

## What a read waits for
On separate 4-core machines, `standing-book`'s books took 33 / 172 ms (p50 / p99), while an acknowledgement took 21 / 73. A book makes the same trip to the leader and a follower,
for its key. It may also wait for the front's previous confirmation and for the leader's previous round, and then for its own replica's turn. No one method stood out in the profile.

| Option | Book | List | Acknowledgement | Verdict |
|---|--:|--:|--:|---|
| One confirmation in flight on each front | 7.5 / 32 | 6.2 / 27 | 4.9 / 23 | Kept. |
| Four (`288ac78`) | 8.5 / 36 | 8.4 / 31 | 7.3 / 30 | Closer to the acknowledgement, but no faster. |
| Overlapping rounds at the leader | | | | Not built: MicroRaft lets a query join a round that began before it. |

Those are one run each on one machine of 8 cores, with a fifth of the feed and no standing orders. Four may yet pay where the round trip is long.

## The gap between rounds
A book waited for its front's previous confirmation and then for its own, and the leader began one only every 3 ms. These are three alternating pairs of `standing-book`
with 20,000 resting orders and 32 timed seconds, on routers of 4 cores. Another cluster filled the machine's other 12 cores, and in the first pair its host withheld CPU time.

| p50 / p99 ms | Book | List | Acknowledgement | Done | The leader's thread; a follower's |
|---|--:|--:|--:|--:|--:|
| 3 ms | 8.0 / 44 | 6.6 / 37 | 6.7 / 35 | 28 / 94 | 0.89; 0.36 |
| | 5.2 / 17.6 | 4.0 / 14.6 | 3.0 / 13.6 | 19 / 65 | 0.95; 0.40 |
| | 5.4 / 20.3 | 4.3 / 15.8 | 3.5 / 16.7 | 20 / 70 | 0.96; 0.38 |
| **0.5 ms** | 4.4 / 27 | 3.9 / 23 | 4.5 / 20 | 23 / 77 | 0.96; 0.41 |
| | 3.1 / 18.6 | 3.0 / 16.4 | 3.6 / 16.0 | 21 / 70 | 0.97; 0.43 |
| | 2.5 / 14.9 | 2.5 / 12.6 | 3.1 / 14.6 | 20 / 65 | 0.96; 0.43 |

The shorter gap halves a book's median, and brings its p99 to within about 2 ms of an acknowledgement's, from 4. It costs each follower 0.04 of a core. The slowest reads are those
of the second after the price jump, when the leader's turns are long. A front that trusted a confirmation for 100 ms would not wait for the leader at all. That was not built,
since a frozen machine's clock would then let a revoked key read a book.

## Holding back passing states
At 1,800 `ioc` orders a second, a third of them over FIX, holding states for 20 ms cut the messages that traders' streams and sessions received from 3.0 to 2.2 a parent.
The API threads' CPU did not move beyond noise (0.23 of a core on each router). The prototype gained 8% of all CPU at 6,000 a second, together with a shorter
path for submits. So it is on only above 1,000 changes a second on a front, which the desk's peak does not reach.

## A flood
A client offered 45,000 orders a second for 15 s on 9,000 connections, and dropped what it could not send in 100 ms (a quarter). The cluster took 5,000 a second.
Cancels took 24 / 244 ms, and a bystander's orders were back to a p99 of 42 ms, with 4 in 100 refused, in the first second after, and to 6 ms with none refused in the next.
Refusals took 243 / 451 ms, where the aim is 50. The client and all nine servers shared the four cores, so this does not show where they waited.
With 3,000 connections nothing was refused: orders waited 450 ms, which the leader's queue takes for a burst.
