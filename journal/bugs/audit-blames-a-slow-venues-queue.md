# The audit blames the router for a slow venue's queue

**Open, in the audit.** At `7475fcc3`, this run fails with `late-final`, although the router ended the order as soon as it could:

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

**Cause.** `EndCheck.withoutVenuesDelays` excuses one stated round trip after a child's end, here 1.8 s, and none of the time that a cancel spends inside the venue. That leaves 3,068 ms against a bound of 3,000.
Birch keeps its messages in order, so each waits for the slowest one before it. Its delays under load are therefore well above its stated 99th percentile.

**Recipe.** There is no test. Give the audit the records of one `gtd` order with the times above, on a venue whose `roundTripMicros` is 1,800,000.

**Proposed fix, not built.** Excuse the time from a venue's reading a cancel until it acts on it, as is already done for a new child. Both times are in its record.
A router that sends its cancel late, or is slow to act on the confirmation, must still be flagged. The audit has not been changed.
