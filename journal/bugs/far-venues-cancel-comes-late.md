# On a far venue, the cancel before an expiry always came late

**Found by** a model-run developer, who read the code for the cause of fills that the testers' checker had seen 0.3 to 0.7 s after an expiry on busy cores.

**Cause.** Where a venue keeps no expiries, the cancel left 100 ms ahead, whatever the trip. On a venue 300 ms away, every such child outlived its order, with no fault at all.

**Fix.** What the usual trip to the venue takes beyond 25 ms is added, up to a second in all. `DistantCancels` looks for such children every 25 ms. The cancel at 100 ms remains behind it.

**Cost.** A child rests that much less on a far venue, or on one that a busy leader takes for far. A new leader takes a venue for near until [its first timed reply](new-leader-takes-far-venue-for-near.md).

**Other late fills.** That checker's own cases were not traced. From the code:

| Venue | Can a child fill late on busy cores? |
|---|---|
| Keeps every expiry, or keeps those of resting children and has `deadline` | No. The child carries its end. A stall makes the venue's clock seem behind, and so the end earlier, and [slow readings do not set the shard's time back](slow-links-set-the-time-back.md). |
| Keeps expiries, but runs a late order as immediate, and has no `deadline` | Only on arrival, if the child was held up after it was written. |
| Keeps none | Yes, if the leader, its commit or the venue stalls for longer than the margin. [No margin covers every stall](../late-children.md#what-no-router-can-prevent), and one of 0.7 s would take that from every order. |

**Test.** `FarVenueTest.aChildThatItsVenueWillNotEndIsCancelledInTimeForItsOwnTrip`.
