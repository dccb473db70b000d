# The load client and the audit

Every figure is measured at the client and judged by the audit, so a fault in either is a fault in all of them. The runs
below were on one 32-core machine that other work kept at a load of 20 to 55. Their times show what broke, not how fast
the router is.

## Leaving a paused router

A paused router closes nothing. With a timeout for each trader, each would find out only at its next order, so one probe
for each router, every 25 ms, decides for all of them.

| version | what happened |
|---|---|
| After 150 ms of silence, hang up every trader of that router | On a starved machine, slow routers were taken for paused ones. In `failover.yaml`, 12,702 orders were open after 25 s, and the hang-ups were 18 of the 111 samples in a profile of the load. |
| Move only traders who wait for news, the rest ten a tick; double the 150 ms after a false alarm | `failover.yaml` recovered from its cold start and passed. But one `chaos.yaml` run still repeated submits 143,913 times on reconnecting, for 110,630 orders: each move repeats all of a trader's unanswered submits. |
| Also stay 300 ms for each unanswered submit, up to 6 s | The next `chaos.yaml` run had at most 350 orders open until every router was killed. The machine was also less busy, so this is not a controlled comparison. |

The third is in use. Probes are counted in ticks and not in time, so a stall of the load itself condemns no router.

## A false alarm that was ours

That `chaos.yaml` run failed both audits with 221 `filled-decreased`. A FIX trader had reconnected in the middle of a long
catch-up, and the router rightly resent its events under the same ExecIDs. The trader remembered only its last 256
finished orders, and booked older ones again. It now forgets an order only once a caught-up line's cursor has moved on.

## What a 503 counts as

Repeating a 503 for ever would hide every refusal behind a long time, and feed an overload. Recording it at once would
refuse orders that the next router could take. A trader tries as many times as there are routers. If an earlier attempt
may have been saved, it goes on until it has an answer, and never records a refusal.

## The same traffic in every run

A limit depends on the fair price when the order is due. If fair prices began to move when the venues started, the
cluster's start-up time would shift them against the orders by seconds. So the venues hold their prices still until they
are told when the traffic starts.

## Auditing a day

`chaos.yaml` leaves 231 MB of records for 110,630 orders, so 20 million would leave about 42 GB. Keeping packed arrays
for every order would still need several GB, by estimate; we did not build that. The audit instead deals lines into
scratch files by key and then by order id, and judges one file at a time. Only the samples for exact percentiles and gaps
grow with the run. In a 96 MB heap those 231 MB took 7.5 s, and gave the same report as in memory.

## Not settled

The load runs on one Vert.x event loop for up to 3,000 traders, and uses about 0.3 of a core at the desk's peak. Its own
delay (`clientDelay`) was 0.17 ms at the median but 23 ms at p99. In another run on that machine its thread waited for a core longer
than it ran. With 18,000 traders and a router killed, p99 was 490 ms. Neither has been measured on a quiet machine.
