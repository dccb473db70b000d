# Waiting for an operator after a long outage

**The problem.** Four admitted bugs of 0.6.0 had one shape. While a shard had no majority, somebody acted outside its log, and the routers that came back could not see it.
New orders traded after a pull whose router had died. That router's return on an old disk forgot the pull. Restored retired routers started a second cluster that traded. A WebSocket heard of no gap after a restore that no venue showed.
Each had a marked test. [The rule of 0.6.0](possible-pulls.md) looked for signs that nobody had pulled, in seven files of 631 lines, and each new sign had needed a guard.

**The rule.** A shard that regains its majority after over 30 s takes no new order and sends no new child until `admin reopen`. A pull calls the desk stopped only once its kill is saved, or once it has seen no leader for that long.
So nothing rests on the puller's disk. The cost is one command after each long outage, and one log entry a second on an idle shard.

## Options

| Option | Outcome |
|---|---|
| Keep the signs, and hold new orders too | Built for 0.6.0. It stopped the desk in five tests of short outages. |
| The pull only runs until its kill commits | Not built. It helps neither restore, and an order with no live child trades if the puller dies. |
| Wait after every loss of the majority | Not built. A restart of all routers, or a stall of three seconds, would need a person. |
| Measure from the log's last entry | Not built, because an idle shard logs nothing, and a failover would pass for an outage. Only the upgrade uses it. |
| Log once a second that there is a majority | Chosen |

## Measuring the outage

- **An entry's own time proves nothing.** It is stamped when proposed. A leader whose followers' disks hang would fill the outage with entries that commit afterwards. So each `MajoritySeen` waits for the last to commit. Its time is read before a round of confirmation, so a pause cannot move it into the outage.
- **A term can outlast the outage,** when all routers are paused or disks hang. The leader then measures by its own timer, before it takes an order and before it sends a child. A child whose commit took the whole outage is dropped unsent.
- **The error is on the safe side.** The count begins up to a second early, so an outage of 29 s can hold a shard, and one of over 30 s always does.
- **The hold is in the log,** so it outlasts failovers and restarts. It also raises the version, which puts every earlier cursor before a gap.
- **A reopen is dated.** One that was decided before the hold began gets 409, and a second outage renews the hold's date. Naming the hold in the request was rejected, since a plain POST should work.

## Where the rule had to say more

**Two clocks.** After a restart with one router away, a short outage beside a fast clock looks just like a long one beside a slow clock. Going by the slower clock, as expiry does, would let one wrong clock reopen the desk.
The shard therefore waits if either clock says that the outage was long, and the leader lifts that hold itself if a third clock shows that it was short. The dispute was first kept in the leader's memory, but leaders that cannot reach a venue pass the lead on, so it is in the log.
At first only the absent router's clock counted. Two tests in `WrongClockTest` then failed, since one fast clock stopped the desk until that router returned. Now a venue's clock counts too: the log has its time at the last list, and the new logon has its time now.

**The upgrade.** A log of 0.6.0 has no `MajoritySeen`. It waits unless its last entry is under 30 s old and no order is paused for a possible pull. The old signs' commands replay as no change, and their fields are dropped from snapshots, since they changed no order.

**A pull beside a working majority.** The first plan deleted `DoubtedCancel` and `RouterContact` too. But a router that is cut off can pull while the others never lose their majority, so no hold follows, and after 30 s the pull would call the desk stopped.
Those two classes are what stops the desk then, as three tests in `CancelByHandTest` show, so they stay. `RouterContact` also makes a stuck leader give up its sessions to a pull. If no child rested, nothing reaches the other side, and the pull's last line says so.

## What is left

- A restore of backups that are under 30 s old is a short outage. Only the venues' lists can show it.
- A cluster of one router never waits, so its WebSockets heard of no loss that no venue saw, [until 0.7.1](unknown-means-lost.md).
- A pull that is interrupted, and whose router then restarts, leaves no kill. Its orders still end if their children were cancelled.
- Added routers that are frozen for under 30 s, while retired ones are restored and reopened, could trade for a moment before they heard of those, [until 0.7.1](bugs/frozen-added-routers-go-on.md).
