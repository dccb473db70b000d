# A reboot while one router is away

## The problem
A reboot empties the witness, so the replica must recover, and with three replicas that needs both the others. With one in maintenance, two sound routers traded nothing.
The only way out was a vouch, which cancels every order. An old disk must still never vote.

## Leaving the witness with a peer
Call the router that stops B, the one that stays A, and the one that is away C.

| Option | Verdict |
|---|---|
| Mark the disk as cleanly stopped | A backup of a stopped router has the mark. |
| Give every peer a copy, each good once | B uses A's copy and acknowledges more. Its disk is then put back to the stop, and C's copy vouches for it. |
| Give A a copy, and keep B's own | B starts with no reboot while A is cut off, and commits with C. Its disk is put back to the stop, it reboots, and C goes. A and B now see just what they would after a plain reboot. |
| Move the witness to one peer | Chosen. |

The third row shows that no design lets B both restart beside C alone and reboot beside A alone. So B moves its witness only if it could not recover from those in reach when it stops.
That gives up one case: B starts beside C, and A has gone. The shard then waits for A, or for a vouch, where 0.4.0 traded.

That case is not rare. Whoever stops a whole cluster, as for an upgrade, stops C, then B, then A. If A then fails to start, the loss of one machine needs an operator.
The way round the third row is to know whether a reboot follows, and to move only a witness that would be lost anyway. No stop is then worse than in 0.4.0.
`RebootSigns` asks systemd and the run level, and sees whether the router is the first process of a container with its own `/dev/shm`. An operator who stops the router first can say so with a file.

| When nothing tells | Verdict |
|---|---|
| Move the witness | Built first. After a stop of all outside systemd, the loss of one machine needed an operator. |
| Move it for ten minutes, after which B's own counts again | The desk stays shut for those minutes, and a paused machine's clock would decide safety. Not built. |
| **Keep it** | Chosen. A stop with a later, unannounced reboot needs a recovery, as in 0.4.0. |

The file was tried on real processes. A stand-in gave systemd's answers. No real shutdown or container was at hand.

A model-run tester then took three real routers with two shards through these, under load and over TLS, on two crowded cores. The audit was clean, and each of 100 resting orders filled or stayed until its trader cancelled it.

| With C away | Orders were taken after |
|---|--:|
| B leads, and reboots | 5.9 s |
| Then A, which kept B's witness and now leads, reboots | 6.5 s |
| B reboots, and A crashes meanwhile | 9.3 s |
| B leaves its witness, and does not reboot after all | 3.7 s |
| B reboots, C returns first, and A is killed once all are back | 0.4 s |
| B reboots onto an old disk | Not until the third router was back, as it should be |

## Why it is sound
A witness is sound if its life has made no promise beyond the write that it names. We show that at most one usable copy exists, and that its life promises nothing while a peer has it.

1. B leaves Raft, waits for its last sync, and retires its own witness. Only then does it send the testimony, once and to one peer. So B cannot go on with that life by itself.
2. A notes it beside its own witness, in memory, which no restore brings back. A notes the first asker's random name before it answers, and answers no other. The name is kept in the memory of B's machine, and is deleted before an answer is used. So one process at most uses the deposit, and only once.
3. That process uses it only if it vouches for the disk, as its own would have. From then on it is an ordinary witness.
4. B may begin a new life by a recovery that A never hears of, if there are five replicas. The deposit is then that of an old machine that returns, which [generations](majority-recovery.md) shut out. It [never replaces a later life's witness, and proves nothing in a recovery](bugs/stale-deposit-hides-a-loss.md).
5. A recovering replica keeps other replicas' claims only in memory, and must not forget them by going back to its old life. A process that has taken or made a claim therefore does not use the deposit.
   An earlier process may have answered one. But a recovering replica's answer counts only if all the others answer too, and A drops its deposits when it takes a claim or makes one.
   If A gave the witness back before that, the earlier process had ended before the recovery's last round, so its answer is dropped and B is asked again.

`RebootTest` copies the disk at over a hundred steps of a stop and the next start, lets the router go on, and restores that copy. The old disk never votes.

## Accidents that lost the witness
Each change keeps the rule that at most one usable copy exists, and that its life has promised nothing since.

| Accident | Change | Why an old disk still never votes |
|---|---|---|
| A peer was in reach, but its disk had hung. | B counts only peers that vote and sync when asked. | This decides only whether the witness moves. |
| A move was waiting. | B leaves its witness all the same. | A move could always begin just after the deposit. B's own witness is retired, so B bequeaths nothing, and its heir recovers into a new generation. If the step comes while B is leaving Raft, B bequeaths and deposits nothing. |
| A recovering peer asked B a question first. | Only a question with a claim bars the deposit. | A recovery ends only on answers from processes that have taken its claim. B closes those links before it goes back to its old life, which drops its answer. |
| A's answer was lost. | A repeats it to the same name, also for B's next process. | The name lives in one machine's memory, and is deleted with the first answer. A claim still makes A drop the note. |
| B started on the wrong folder. | B becomes the keeper of its own deposit. | The note is in memory, is deleted before use, and is dropped at a claim, like A's. |

Writing an unfitting deposit as B's own witness looked simpler. But with five replicas it may be from a life that has since been replaced, and B would then count as knowing all that it had ever acknowledged.

`RebootTest` breaks the link at each of 200 steps of the start, lets B go on, and then restores its disk.

## A lasting witness
A power cut gives no time to move anything. `lastingWitnessDir` keeps the witness on a second device, synced after each sync of the log and before anything is acknowledged.
The argument is that of the witness in memory, with the operator's promise in place of the reboot. A torn write fails its checksum, and costs a recovery.

- Syncing both devices at once would save a wait. But a power cut could then leave the witness ahead of the log, which looks like an old disk, in just the case that this is for.
- It replaces the witness in memory. With both, a router that ran for a while without the setting would leave a lasting witness that is behind its life. As it is, changing the setting costs one recovery, which ends that life.

On 14 cores of their own, at 50 orders a second beside 1,000 resting ones, the first order was taken 1.7 s after a start with a venue away, and 1.4 s after one with a router dead. That was one run, with a clean audit. On two crowded cores it took 9.8 and 7.6 s.

## The planned stop, timed
These are one run each on 12 cores, at 50 orders a second beside 1,000 resting ones. One router was away, and another got SIGTERM and lost its witness.

| The stop | First order after the start | Sampled resting orders still open |
|---|--:|--:|
| With `crossvenue-rebooting` | 1.8 s | 882 of 933. The load fills and cancels some all the time, and we did not trace the 51. |
| With no sign of a reboot | None in 45 s, until a vouch | 0 of 911 |

We traced every order in a second run with the file, at `bc576656`. The first order was taken after 1.9 s, and the audit was clean.
Of the 1,057 `gtc` orders from before the reboot, 846 were working, 145 had filled, and 66 had been cancelled by their traders. None ended in any other way.
