# Damage in every archive gave up all of them

**Found by** a model-run tester of [the checks of archives](unseen-damage-in-an-archive.md). It flipped one byte in each of three archives, at different places. All three routers stopped and set their archives aside,
and the shard asked for `--accept-loss`, though two good copies of every block remained. With two damaged archives nothing was lost.

**Cause.** A damaged archive was given up whole. The first replica's copy then ran each peer into its own bad block. Damage on a majority is outside the promises, but before the checks it cost only the reads of those blocks, until a machine was replaced.

**Fix.** `archive.damaged` is a copy's last source. When no peer is further on, a replica reads its own up to the bad block, gets past that by a peer, and reads on. A page that meets damage ends there, so the blocks may be neighbours.
The folder counts only if it has the last order that the ledger has evicted, since it may be from before a restore. Archives tell each other whether they may yet find more, and no loss can be accepted until none can.

**Options.** A replica could have gone on with its damaged archive, and refused only the bad pages. But every read and RocksDB's own compactions would then have to survive damage, and two replicas could still each take the other's for whole.

**Cost.** The damaged archive is open beside the new one during the copy. Each router still stops once, so the shard is down until a majority has copied.

**What it cannot do.** It reads nothing from an archive that does not open, or whose newest evicted order is in the bad block. The other replicas' then have to do. If all fail at one order, those after it are given up with it.
Damage on a majority stays outside the promises.

**Test.** `SalvageTest`. It replaces a test in `ScrubTest` which held only that some router does not stop.

On real processes, one bit was flipped in each of three archives. Before the fix the shard asked for `--accept-loss`. After it, each router stopped once, all were ready after 70 s, and each had all 21,120 orders. That is one run of each.
