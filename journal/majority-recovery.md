# Recovering from a working majority

## The problem
A rebooted replica asked all the others. With one of five routers gone for good it waited for ever, and three reboots
stopped the shard until an operator vouched. Asking fewer is unsafe as it stands: a leader that was not asked may still
hold an acknowledgement from the replica's earlier life, and commit on it after the new life has recovered without that entry.

## Options
Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Admit the replica as a new member, and retire its old self | Needs a leader, two membership entries and a change of quorum size for each reboot. The members are fixed in the store, the feeder and the archive, and asking all would still be needed after a power cut. |
| Put the known generations in every vote and acknowledgement | Safe, but adds 40 bytes and a comparison to each message, for news that comes once in a reboot. |
| Send them once on each link, and again when they change | Chosen. Links keep order, so this is as good as the line above, and free in normal running. |
| Copy only from the leader of the highest term | A recovery would wait for an election. The newest log among a majority has every committed entry, as an election's winner does, and is what asking all already took. |

## The steps
1. It asks, and picks a new *generation* number for itself, above any that they know.
2. It tells them that number. Each syncs it, and from then on ignores the router's earlier generations, or *lives*.
3. It asks the same processes once more, on the same links. If too few are left, steps 2 and 3 are repeated.
4. It takes the newest log among them and its own, with that log's snapshot, the highest term, and a spent vote.
5. It syncs these, waits for the finished orders to be copied, and only then writes a witness and joins.

A running replica that hears of a newer life of its own number leaves the group and recovers in the same way.

## Why a majority is enough
The danger is a vote or an acknowledgement from the earlier life, which a candidate or leader is still counting. That
counter need not be among those who were asked. These rules deal with it:

- A replica sends all the generations that it knows on each link when the link opens, and whenever one changes. Links
  keep order, so this comes before any vote or acknowledgement that it gives afterwards. Answers to a recovery carry them too.
- A counter that learns of a newer life drops the old one's word. A leader forgets what it acknowledged, a candidate gives
  up the term, and a recovery discards its answer.
- A vote was given for one life's log. It is neither repeated nor delivered to the next.

Let Q be the majority that answered step 3. At some moment between steps 2 and 3, all of Q knew the new generation. Each
later recovery of a member of Q asks a majority, which includes another member, so every member knows it whenever it is
working. That is why step 3 needs the same processes: one that rebooted between steps 2 and 3 might have recovered from
replicas that had not heard yet.

Now take any election or commit that counts the earlier life. Its majority shares a replica X with Q.

| X gave its word | Then |
|---|---|
| After it took the new generation | The counter learned that generation first, and did not count the earlier life after all. |
| Before | X's answer in step 3 has that term or entry. The new life spends the term's vote. The newest log has the entry, as an election's winner would. |

If X itself recovered in between, the same argument applies to that earlier recovery, so X still has the term or entry.
Hence every later life of a replica keeps each promise that was counted, which is all that Raft needs of a disk. No leader
is needed, and no clock. A confirmed read needs only the terms, since its acknowledgements were all given after it began.

## What writing the argument found
- **A vote belongs to one life.** A new life can stand in a term in which its earlier life stood unseen. MicroRaft repeats a
  vote to the same router without looking at its log again, and a vote that waits for the disk went to whoever then had the
  link. A voter now withdraws the vote, durably, and drops a held one.
- **MicroRaft cannot forget one vote,** so a candidate that hears of any newer life gives up the term.
- **A router that was vouched away could come back** with entries that the others had replaced. The manual forbade it and nothing
  checked. Its generation is now written off. That also spares later recoveries from waiting for it.

## Would the tests notice?
We removed twelve rules, one at a time. Scripted tests caught ten. One more, telling links that are already open, now has a
test. The last, a guard against MicroRaft storing a withdrawn vote again, was needless and is gone: it stores only on a change.

The random storms caught only one removal, a quorum that is too small, and 500 seeds passed with the generations of others
ignored. With one of five dead, a recovery must ask everyone who is left, the leader included, so that storm tests progress
and not this race. A third storm keeps all five alive and mostly cuts the leader off from a reboot. It fails without the rule at its second seed.

## Two machines under one number
The campaign's draws of a backup restored on a replacement, and of an old machine that returns empty, had been removed
because the routers failed them.

| Fault | Fix |
|---|---|
| A restored folder had the old seat at a new address, so peers kept dialling the old one. | A folder records its addresses, and takes a new seat when its own has changed. |
| An empty machine took the number from a router that was running. | Peers refuse it while the holder has a link. The price is up to 2.5 s of waiting when a machine is replaced straight after it falls silent. |
| A peer that had just restarted had no link from the holder yet, so it admitted the empty machine, and the others followed (seed 901028). When that machine went and another log was damaged, two of three disks were behind, and the shard waited for an operator. | A new process presumes that the holder runs until it has linked, a dial to it has failed, or 3 s have passed. Letting any peer's refusal stop the empty machine was passed over: a peer that still hears a half-dead machine would block its replacement. |
| The router that lost the number was turned away for good. | It takes it back once peers have reported the other gone for 10 s. We passed over doing so only if the other had never voted, which leaves a longer mistake to an operator. |
| A superseded router halted. | It recovers in its process. The simulator's referee no longer excuses that halt. |

The cost of taking a number back: an old machine that was left running takes over when its replacement is down for 10 s.
It recovers first, as a damaged disk would, so that is safe.

## One step for an operator
After a restore with no reboot, each router asked to be vouched for "without" itself, then without another, and the manual
said that a router vouched away must be emptied. No operator's key could be checked either. Now the status prints one whole
command, and the other routers take a loss that was accepted while they waited as accepted for them too.
