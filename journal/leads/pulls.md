# Leads on pulls, routers and disks

A lead was only read, unless its line says that it was run.

| Lead | Outcome |
|---|---|
| Retiring the dead puller frees the pulled orders | Already fixed: [a doubt keeps its list of folders](../possible-pulls.md). |
| A live child on a venue that the pull missed | Already fixed: a child speaks only for its own venue. |
| The puller dies halfway through a venue | A limit. A cancel that the log lacks stops the desk. If the log has them all, the others see the same as with no pull. |
| The puller is a spare that first ran in the outage | A limit. No other router knows that it ran. |
| The runbook overstates what rules out a pull | Corrected. |
| `rescue.key` "stops the shards that are back" | Corrected: it stops those with a leader. The rest is open (`OneShardAwayTest`). |
| D4: a pull passes for a cancel by hand if the leader changes within a second | Ran it. [Fixed](../bugs/d4-pull-passes-for-a-cancel-by-hand.md). |
| D14: a cancel by hand stops the desk while a router is down | No fault: it looks just like that router's pull. |
| A router that is added while another is down is not in the logged seats | Still so, and not tried. Seats are logged only when all are in touch. |
| With five replicas, a stale deposit overwrites a newer witness | Not tried. `ReplicaStart.witnessReturned` still ignores the witness that the replica already has. |
| A hung lasting witness blocks the shard's thread; a process that dies while fetching its witness loses it; a move's notes stay in memory beside a lasting witness | Still so, and not tried. |
| A damaged `placement` stops a start | Still so. The error gives the remedy. |
| `vouch --without` and a linked router with a stalled disk | Still so, and not tried. Only an unlinked router is excused. |
| `KeeperSearch` and a full disk; no witness is left from a hung disk | Not tried. |
| Two replicas that copy archives pass the lead; a leader that rewrites its archive; a full follower's status; a handover's five minutes | Not tried. |
| D5, D9 and D10; a diverged replica; a silent bot's child after a power cut | Not tried. |
