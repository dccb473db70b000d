# Leads about the desk's controls that changed no code

## Cancels and kills after a power cut of all routers, with one shard still down

They get 503 on the shards that are back. We found no fix that keeps "a revoked key never works again".

Take two histories. In one, all machines lost power. In the other, a key was revoked with a 200, the shards that are back were then restored from older backups, and only the shard that is down has the revocation.
The routers that are up have the same disks in both, no witness, and the same lists from the venues. So they must answer alike, and in the second history a 200 would serve a revoked key.
A minority of the missing shard proves nothing, since a revocation needs only its majority. Meanwhile no shard sends a child, and a pull with `rescue.key` cancels every one that rests.

| Way round | Why not |
|---|---|
| Serve only cancels and kills with a key that cannot be confirmed | A leaked key could then withdraw every order, with its place in the queue, or stop the desk, after its revocation got a 200. |
| Let each router tell, while shard 0 recovers, the newest desk on any of its disks | It would cover the tests' case, in which every router was up for a moment. It covers no shard that is down for a dead or damaged disk, which is the history above. And recovery would have to read other shards' logs before they are replayed. Not built. |
| Let a shard withdraw its children whenever it cannot check keys | Each slow start would cost every order its place, and the cancel would still get 503. |

So what trades can be stopped, but only with `rescue.key`. At first that meant a pull, which displaces the leaders' logons and stops everything. Now that key also turns on any kill switch.
No desk can revoke it, so its kill waits for no comparison of desks. It gives its holder nothing new, since it could already issue an operator's key. `OneShardAwayTest` shows both ways, and that no other key works.

## A pull's request for the kill switch is deleted once one shard has it

That shard has then committed it. Every front relays it, and a shard that returns asks the others first. Keeping the request would only let it undo an operator's later lift.

## A quarantine spreads only through shard 0

The shard that saw the contradiction stops using the venue at once. The others make the same checks on their own children, and an operator can kill the venue without shard 0.
Spreading it as a stop would lose its guard against undoing an operator's decision.
