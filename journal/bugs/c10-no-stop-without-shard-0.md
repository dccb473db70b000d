# Nothing could stop the other shards while shard 0 was down

**Found by** a model-run tester (the docs).

**How it showed.** With two of five routers down, shard 1 traded on. A kill and a revocation got 503, and after a pull its leader logged on again.

**Cause.** Every change to the desk went through shard 0.

**Fix.** A kill or a revocation goes straight to each shard that shard 0 has not reached, and the answer says which have it. A pull's kill takes the same way. See [the design](../stops-without-shard-0.md).

**Cost.** Each router has a link for the desk to every replica of every shard, and each call has one more byte. At most 500 stops can wait for shard 0, besides the desk's own switch.

**Test.** `StopWithoutShard0Test`, `DeskStopTest` and `CallerTest`. `StaleDeskTest` held that a router which reaches only another shard's leader confirms no desk. It now holds that the router gets that leader's desk first.
