# Noticing a silent leader

## The problem
A leader that was paused, cut off or without power was replaced after 200 to 250 ms, and a killed one when its links
closed. That can be later still: an idle JVM with a large heap and no huge pages took 344 to 419 ms to die. With warm
code, waiting to notice was 247 ms of the 327 until a paused leader's successor sent its first child.

## Options
A prototype played a kill, a pause and another kill, with a rehearsal and a standby, on ten crowded cores.

| Option | Gaps without a child, ms | |
|---|---|---|
| Raft's timeout at 80 ms | 89, 125, 115 | It cannot go lower, because a busy shard delays Raft's heartbeats. |
| A heartbeat between processes, judged at a fixed 40 ms | 67, 64, 66; 70, 92, 56 | One or two needless elections in the first seconds of 10 cold clusters of 23. Eight in a run with 100,000 resting orders, where the collector paused for 50 to 105 ms. |
| The same at 30 ms | | Two needless elections in a timed run. |
| **An allowance that follows the lateness seen** | 204, 193; 153, 139, with 100,000 resting | Three needless elections in one run, and none in the other. Chosen, with the changes below. |

## The allowance
Beats go every 10 ms. The allowance is three beats plus the largest of: one beat; 1.5 times the worst lateness, halving
every 5 s; and the worst lateness since the sender was 30 s old, halving every 10 minutes. The short memory follows a
growing book. The long one remembers a pause that comes only every few minutes. A silence of over 200 ms was a failure,
and teaches nothing. A process starts as if it had just been 200 ms late, which covers its cold stalls.

The observer counts only time in which it ran itself. Raft's own heartbeats stay, for a shard that is stuck in a process that runs.

A first pause that is longer than anything before it still costs an election. We accept that, since with a standby an
election costs about as much as the pause.

## What failed
- The first version gave each new *link* the cold allowance, and learned from the observer's own stalls. A follower that had
  come back was then slow to give up a warm leader for 20 s, and of three routers both followers must. Beats now carry the sender's age.
- The prototype repeated pre-votes every 5 ms, because the second follower refuses until it has noticed too. Each repeat makes
  MicroRaft forget the votes that it has. Instead, a follower keeps the request, and answers it again when it gives up the leader.
- Turns went by rank, so a router that had just restarted won the next election, with cold code. The leader now gives the order.

## Measured
In the simulator a leader that loses power is replaced within 50 ms, with three routers or five. Ten minutes with 15 to 35 ms each
way, and a 15 ms pause every 3 s, had no election. The whole lab on four cores, at 100 orders/s, with a pause and two kills:
three elections, 115 ms at most without an acknowledgement and 131 without a child. That was one run, before the first failure above was mended.

On three separate 4-core machines at the peak, with TLS, there was no election in a cold start and the 30 minutes after it, nor in the next 160 s with 30 ms of round
trip and 20 of jitter between the routers. Twice one follower gave up the leader, and the other did not. That jitter began with the allowances still raised by the peak.
So it was also played from a cold start for 8 minutes, on one machine at 100 orders/s, through a relay: no follower gave up the leader.

## Cut links
Of five routers one was dead, one paused, and the leader cut from a third. The fourth reached both, yet no one was elected
until the fault was undone. The simulator showed two causes.

- **Giving way to a replica that cannot win.** The old leader asked for pre-votes every 50 ms, and each request put off the only one
  that could win. Later, with equal logs, it refused that one for its worse rank. Now each asker is given way to once in a term,
  and a replica that has asked in vain for a timeout stops insisting on its rank.
- **A longer log.** The old leader may hold entries that the fourth lacks, and rightly refuses it. Handing over before stepping down would
  mend only this case, and not a restart of the fourth. So a replica that is refused for a timeout asks its voters for their log (`LogRelay`).
  Every argument for Raft's elections rests on a voter's log being at least as new as what it has acknowledged, and a log only gets newer by this.
