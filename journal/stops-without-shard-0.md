# Kills and revocations without shard 0

**The problem.** Shard 0 orders the desk's revisions. With its majority gone, the other shards traded on, and nothing could stop them.

**Options.** Only the last was built.

- *Stop every shard that loses sight of shard 0.* Simple, but one shard's outage would stop the desk, and resting orders would stay.
- *Let any shard make revisions, and merge the forks.* Every kind of edit would need a merge, and every outage would end in a repair.
- *Let a shard take only changes that stop something.* Those commute with each other, so they need no order. Each has its request's token, and so is saved once, by whichever way it reaches shard 0.

**How it works.** A shard keeps its stops beside its desk, and `Desk.under` gives the desk with them in force, so every check sees them without knowing of them. Replicas announce their stops, and each front keeps and relays them.
Relaying from fronts, and not from leaders, also covers a shard that took a stop and then went down. A call carries the tokens of the stops that its front knew, so a leader refuses a key that was checked without one.

The usual way is tried first, for 250 ms. Sending every stop to every shard at once would save that time, but would let shards take what shard 0 refuses, on every day and not only in an outage.

**What a late stop means.** A lift that was asked for later stands, and the kill still cancels the orders from before that lift. Revoking all keys spares those that were asked for later.
Shard 0 never refuses a stop that a shard has taken. Two operators who revoke each other on different shards can thus leave no operator with a key, which `rescue.key` mends.

**Keys need the desk.** A router that started during the outage had no desk, so other shards' leaders now send theirs, 250 ms behind shard 0's replicas. A router can thereby get revisions that a restored shard 0 has lost,
without shard 0 hearing of it. So it then dials shard 0 again, which starts the repair.

**A false alarm.** Campaign seed 72001436 said at `bc576656` that a kill with the rescue key was lost. Shard 0 had saved it. The simulated operator then lifted the desk's switch, as it had meant to since a kill of its own during the traffic.
The stories after trading now wait for that lift, and a lift that never ends fails the seed.

**On real processes.** Four routers lost their witnesses, and two of them shard 0's folder too. An operator's key then could not be confirmed, and a kill with `rescue.key` cancelled shard 1's nine children.
With one router left off instead, no shard had a leader, since each waits to hear whether it has moved there. Only a pull or a vouch helps then. With a lasting witness, both shards came back without that router.
