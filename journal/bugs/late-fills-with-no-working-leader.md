# Two late fills while a shard had no working leader

At `08f844a3`, two campaign seeds failed with `fill-after-expiry`, each on a venue that keeps no expiries. The manual allows such a fill while the shard is down, so the question for each was whether it had to be down.

## Seed 61002788: a leader that woke only for moments

A child filled 2.0 s late. Its leader was paused three times in a row, for 0.83, 2.07 and 1.45 s, and was awake for about a millisecond between them. One follower never gave it up, so there was no election.
The previous term had been short, so `ElectionTimeouts` bore 2 s of silence plus the leader's strain, and each wake began that count again.

The remedy is to add up the leader's stalls during those 10 s of patience, and to forget them once it has been heard for an election timeout. With that, the seed passes at `08f844a3`, and its longest gap falls from 4,367 to 2,244 ms. 100 fresh seeds passed too.
A first try added only the overdue part of each stall, and still bore pauses of 0.8 s for over 3 s. Neither was run on real processes.

**This is fixed.** `FailureDetectionTest` has the test, and two others in which a leader must keep the lead.

`FaultRecord` looks every 2 ms and missed both wakes, so it recorded one pause of 4.35 s. We left that: it only makes the audit stricter, and recording each pause would have hidden this bug.

## Seed 61002781: the record of faults was wrong

A child filled 2.9 s late. Router 0 had been replaced by an empty machine, which was refused while the old one had a link to its peers. The old one came back for 1.47 s, and kept its number.
The new one joined as soon as the old one had stopped. About 30 ms after that stop, router 2 lost power. An empty disk needs both peers to recover, so the shard rightly had no majority until router 2 was back.

`FaultRecord` gave the new machine a second to recover from its own start. That second now begins when the old machine stops, if the new one has not been admitted by then. The stop is also recorded as a fault, since it ends a voting process.
The seed then passes with the same fingerprint. `FaultRecordTest` shows that the majority is not excused 1.1 s later, nor after an old machine that was turned away. A second reviewer [found the change right, but slightly looser than needed](../changed-checks-of-0.5.0.md#the-last-changes).
