# Leads on pulls, routers and disks

A lead was only read, unless its line says that it was run.

| Lead | Outcome |
|---|---|
| Retiring the dead puller frees the pulled orders | Ran it (`retiringTheRouterThatPulledFreesNoOrder`). Already fixed: [a doubt keeps its list of folders](../possible-pulls.md). |
| A live child on a venue that the pull missed | Already fixed: a child speaks only for its own venue. |
| The puller dies halfway through a venue | A limit. A cancel that the log lacks stops the desk. If the log has them all, the others see the same as with no pull. |
| The puller is a spare that first ran in the outage | A limit. No other router knows that it ran. |
| A router that is not in use is cut off, pulls and dies beside a working leader | Its cancels can pass for a person's, so new orders trade until it returns. That is [the open bug](../possible-pulls.md#what-is-left): a spare that is cut off looks like one that is switched off. |
| `waive --never-restored` over HTTP | Ran it. No fault (`WaiverCallsTest`). |
| The runbook overstates what rules out a pull | Corrected. |
| `rescue.key` "stops the shards that are back" | Corrected: it stops those with a leader. The rest is open (`OneShardAwayTest`). |
| D4: a pull passes for a cancel by hand if the leader changes within a second | Ran it. [Fixed](../bugs/d4-pull-passes-for-a-cancel-by-hand.md). |
| D14: a cancel by hand stops the desk while a router is down | No fault: it looks just like that router's pull. |
| A router that is added while another is down is not in the logged seats | Still so, and not tried. Seats are logged only when all are in touch. |
| With five replicas, a stale deposit overwrites a newer witness | Ran it, and it lost entries with no warning. [Fixed](../bugs/stale-deposit-hides-a-loss.md). |
| A process that dies while fetching its witness loses it | Ran it. It cost time and no data. [Fixed](../bugs/witness-lost-with-its-asker.md). |
| A hung lasting witness blocks the shard's thread; a move's notes stay in memory beside a lasting witness | Still so, and not tried. |
| A damaged `placement` stops a start | Still so. The error gives the remedy. |
| `vouch --without` and a linked router with a stalled disk | Ran it. The vouch did nothing. [Fixed](../bugs/vouch-beside-a-hung-disk.md). |
| `KeeperSearch` and a full disk; no witness is left from a hung disk | Not tried. |
| Two replicas that copy archives pass the lead; a leader that rewrites its archive; a full follower's status; a handover's five minutes | Not tried. |
| D5, D9 and D10; a diverged replica; a silent bot's child after a power cut | Not tried. |
