# The audit blamed the router for a slow venue's queue

**Fixed, in the audit.** At `7475fcc3`, this run failed with `late-final`, although the router ended the order as soon as it could:

```
./crossvenue sim scenarios/sick-venue.yaml --seed 7731914 \
  --set traders=20 --set market.updatesPerSec=20000 --set cluster.routers=1 --set warmupSec=5
```

**Evidence.** Order `2N6O0018QTG0ZVS3N79X1G6W` ended 4,868 ms after its expiry, with nothing filled. These times come from birch's record, and from a replay that printed the reports that the router heard.

| Second | Event |
|--:|---|
| 28.588 | Birch reads the cancel of the order's resting child. |
| 28.688 | The order expires. |
| 30.942 | Birch carries the cancel out, 2.35 s after reading it. |
| 31.983 | The router sends a query, which birch answers at 35.501. |
| 33.556 | The confirmation arrives, after 2.61 s on its way. The trader hears of the end within a millisecond. |

**Cause.** `EndCheck.withoutVenuesDelays` excused one stated round trip after a child's end, here 1.8 s, and none of the time that a cancel spends inside the venue. That left 3,068 ms against a bound of 3,000.
Birch keeps its messages in order, so each waits for the slowest one before it. Its delays under load are therefore well above its stated 99th percentile.

**Fix.** The audit excuses the time from a venue's reading a cancel until its engine takes it, as its specification already said. Both times are in the venue's record.
That time counts only while the child is live, so a router gains nothing by cancelling a child that has ended. A cancel that never reached the engine excuses nothing.
The seed's records pass the new audit, and the same records still fail the old one.

**Not excused.** The confirmation's way back still counts as one stated round trip, since no venue records it.

**Tests.** `EndCheckTest` has the order above, and a cancel that was held together with its repeat. Both failed before the fix.
Four cases on the same venue must still be flagged: a late cancel, a late end after the confirmation, a needless second cancel, and a lost cancel that was repeated late.
