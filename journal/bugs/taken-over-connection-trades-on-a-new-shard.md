# A FIX connection that was taken over traded on an added shard

**Found by** a model-run tester of the FIX door. Another found that a lease of 60 s lapsed 13 s late on an added shard.

**How it showed.** A second Logon took a session over, and the first connection stayed open. A shard was added. An order from the first connection filled there.

**Cause.** A front brings a Logon's epoch to the shards that are open at that time. A new shard copied only shard 0's leases, and began each at age 0.

**Fix.** Before it opens, a shard gets a briefing from shard 0, with every session's last Logon and every lease's age. Shard 0 opens it only if there has been no Logon since that briefing, which its leader remembers. Otherwise the shard asks again, ten times a second.
So each Logon is either in the briefing, or follows the opening in shard 0's log and is brought by its front.

| Other option | Why not |
|---|---|
| Copy once before the opening and once after | A leader that fails between the two leaves a Logon out for good. |
| Bring each Logon to shards that are still being added | A front may not have heard of them, and every Logon would wait for a shard with no leader. |

**Cost.** Logons that never pause for a few commits put the opening off.

**Tests.** In `AddedShardTest`: `aConnectionThatWasTakenOverTradesOnNoNewShardHoweverLateThatWas`, which logs on all through the opening, and `aLeaseLapsesNoLaterOnTheNewShard`.
