# An election with no fault, near the highest rate

**Traced to a likely cause, and not fixed.**

**Found by** [one timed run](../figures-of-0.5.0.md) of `order-path`, whose logs were not kept. Its host withheld 20 s of the processors' time in that turn.

**The trace.** `order-path` ran six times with three shards on five cores, with seeds 670102 to 670107 and the JVM's log of pauses. Three runs rose in steps to 3,500 orders a second, and three jumped from 100 to 2,500. All refused thousands of orders.

- None had an election. The collector's longest pause in each was 121 to 146 ms.
- Once, both followers gave up a leader for sending no heartbeat. It was in a collection of 49 ms, during the calm warm-up, and came back before they had voted.
- No other follower gave up a leader before the routers were stopped.

**Cause.** Followers bear a silence of 40 ms, or more if the leader has lately been late. A collection or a withheld processor silences the whole process, so the first pause that is longer than those before it can cost an election.

**Why it stays.** While it lasts, such a pause looks just like a stopped process, which `FailureDetectionTest` wants replaced within 50 ms. A longer wait would slow each of those failovers, and only move the length at which this happens.
[The design](../failure-detection.md#the-allowance) accepted that. The election costs time, and loses no order.
