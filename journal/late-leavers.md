# Recovering from a router that a shard has left

## The problem
From a move's step until the newcomer has a log, the only disk of that rank is on a router outside the shard. Recovery [never looked there](bugs/move-hides-the-leavers-log.md).
One lost disk then needed an operator, and the operator's word lost entries that an intact disk still had.

## Options
Only the last two were built, and both are needed.

| Option | Verdict |
|---|---|
| Check the staying replicas again before the step | A disk can always be lost just after the check. |
| Let the newcomer stay silent until the leaver is back | It does not help if the disk is lost after the newcomer has spoken, and a leaver that is dead for good would block ordinary recoveries. |
| Go on with the leaver's life, however late | Peers have shut that life out, and may have decided something on the newcomer's answers. |
| Always count the leaver's log as the newcomer's disk | A newcomer may have voted and then lost its disk. The leaver's log would hide that loss. |
| Count it so, if the rank provably has not voted since | Chosen. It needs no operator. |
| Let every vouch take the newest log outside the shard too | Chosen. It needs no proof, and covers the cases that have none. |

## Rule 1: a late bequest is the newcomer's disk
A newcomer goes on asking for its inheritance while it recovers. If the recovery needs a vouch and the bequest has come, the newcomer writes that log into its empty folder, and recovers again.
To the protocol this is an operator who puts the right disk back. The replica claims a new generation and has no witness, so the leader also asks the venues, as after a power cut.

It is safe if that log has everything that the rank ever acknowledged. Three kinds of life could have acknowledged more:

| Life | Why there was none |
|---|---|
| This newcomer's | Its title is a note in memory, which is deleted before its first vote or acknowledgement. |
| An earlier heir's | A leaver gives to one name only. A reboot loses that name, so a rebooted leaver gives only if its disk did not yet know of the step. |
| One that recovered | It told its generation to the peers that it recovered from. Before each claim, the newcomer notes the newest generation that is not its own. That must be no newer than the leaver's. |

The same holds when three replicas become five, with a majority of the former replicas in the leaver's place.

The last two rows can be fooled: by a leaver that is rebooted and also restored from a backup, or if every peer that knew of the life has lost its disk or its memory.
Two disks have then been lost besides, and the result is that of any restore without a witness: the start is reported as unproven, and the venues are asked.

## Rule 2: a vouch looks outside the shard
Every router without a replica serves the log that it last had, or an empty one. Once a shard has moved, a recovery that needs a vouch waits for all those answers, and takes the newest log of all. Only `--without N` goes on without N's.

Taking more logs into account loses nothing. Each is a log that some replica really had, and a log that is newer than one with a committed entry has that entry too, as an election's winner does.
A log of a history that was given up is older than any log written since, because such a recovery skips terms.

What is new is that two recovering replicas may not reach the same routers. If they chose different logs, one could apply entries that the others then replace. Three rules kept them together after one vouch. [Two vouches](bugs/two-vouches-two-histories.md) needed more, and taking turns has since replaced the second:

- A replica that has chosen such a log reports its end as its own, so peers wait to copy it.
- One that follows a peer's vouch goes no further than the log that this peer has reported.
- The log of a router that has been vouched away is not used, under either rule.

So an acknowledged entry that any answering disk holds survives a vouch, unless the operator names that router.

## Would the tests notice?
Three guards were removed together: the comparison of generations, and the first two rules of the list. The test for each failed.

Seed 85001225 passes, and so did a hundred fresh ones. None of those lost too many disks at once, so only the scripted tests show these rules at work.

## Wrong guesses
- The plan was only to let the vouch take the log. That would have left a single lost disk needing an operator.
- Rule 2 was first meant for every recovery that may lack entries, without waiting for anyone. Two replicas could then have chosen differently, with no operator involved.
- A follower of a vouch first went as far as any peer had ever reported. That included what a peer had before it lost its disk, so a newcomer that missed a `--without` took the leaver's log alone, and never became ready. One of 128 random recoveries showed it.
- A rebooted leaver first prepared its bequest when its replica heard of the step. A real router can hear of it before that replica exists, so this now happens as the router starts.

## What stays
- A vouch is still asked for if the newcomer reboots before it joins, or the leaver reboots after it has heard of the step. So it is if a former replica reboots while three become five. No entry is lost.
- A retired router is not asked.
- A replica that was restored with no witness looks intact. If no vouch is needed, the leaver is not asked, and only the venues show the loss.
- Finished orders are still copied only from present replicas. By reading, if the leaver's snapshot is ahead of all their archives, those in between need [a vouch of their own](../docs/storage.md#finished-orders).
