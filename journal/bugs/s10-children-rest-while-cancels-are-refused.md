# After a power cut with one shard down, children rested while every cancel was refused

**Found by** a model-run tester of the known issues. Release 0.5.0 listed it as a limit.

**How it showed.** No key can be confirmed until every shard has had a leader, so cancels got 503 on the shards that were back, and their children could fill.

**Cause.** Withdrawing the children had been [rejected](../desk-leads.md) for its cost.

**Fix.** A shard that has waited 20 s for another's first answer withdraws its resting children. The orders stay open, and rest again when the desk reopens. Withdrawing at a refused cancel would let a revoked key act.

**Cost.** Those orders lose their places.

**What is left.** A shard whose replicas are all back still has no leader until every router in use has answered. Its disks may be backups from before a move, and two groups would then lead it. Only a pull reaches its children meanwhile. Routers could pull by themselves, but that turns the desk's kill switch on whenever one machine boots slowly.

**Test.** `OneShardAwayTest`, which has a marked test for what is left.
