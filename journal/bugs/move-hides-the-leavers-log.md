# A move hid the only disk that had some entries

**Found by** campaign seed 85001225 on 0.6.0. A move was still waiting 30 s after the last order.

**Cause.** A step is taken on reports that are a moment old. This one committed after a staying replica had lost its disk, while the leaver was down.
The newcomer found nobody to inherit from, began a recovery, and so gave up its inheritance for good. Two of three folders were then empty, and the shard asked for `--accept-loss` even after the leaver was back.

That vouch took the third replica's log. In a scripted test, it dropped 20 committed entries that the leaver still had.

**Fix.** [A late leaver's log counts as the newcomer's disk, and a vouch looks at it too](../late-leavers.md).

**Test.** `LateLeaverTest`. Fifteen of its cases were seen to fail without the fix. The others guard the new rules.
