# Two late fills while a shard had no working leader

**Open.** At `08f844a3`, two campaign seeds fail with `fill-after-expiry`, each on a venue that keeps no expiries. Neither has a scripted test.

## Seed 61002788

A child filled 2.0 s late. Its leader was paused three times in a row, for 0.83, 2.07 and 1.45 s, and was awake for about a millisecond between them. One follower never gave it up, so there was no election.

The likely cause is that the previous term had been short, so `ElectionTimeouts` bore 2 s of silence, and each wake began that count again. We did not confirm why the pause of 2.07 s did not exceed it.

`FaultRecord` looks every 2 ms and missed both wakes, so it recorded one pause of 4.35 s. Recording each pause would excuse this fill, but the routers would still keep a leader that hardly runs.

## Seed 61002781

A child filled 2.9 s late. Router 0 had been replaced by an empty machine, which joined only seconds later. It was first refused as already running, and then met a router of another cluster.
Router 2 lost power just after it had joined, and before it had recovered. So the shard had no majority until router 2 was back.

`FaultRecord` assumes that a replacement recovers within a second, and did not excuse that time. We did not find out whether the replacement could have joined sooner.
