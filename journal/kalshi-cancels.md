# Who cancelled a child at Kalshi

## The problem

Kalshi's reads never say who cancelled an order, and its stream says so only for some of the venue's own cancels. If a person did it, the order must end. If the router did, the order goes on.
Up to 0.6.0 the adapter inferred the cause: from a cancel that it had sent, a group that had been triggered, a market's close, or a pause. Each guess got a guard, and three ways were still open in which a person's cancel passed for ours:
[the router's own cancel](bugs/kalshi-own-cancel-hides-a-persons.md), [an earlier session's group](bugs/kalshi-later-group-hides-a-cancel.md), and [a group after a restore](bugs/kalshi-restore-revives-a-cancelled-order.md).

## The rule

A cancelled resting child's size is routed again only on proof that no person cancelled it:

- Kalshi's answer to this session's `DELETE` is a 200 that names this order, with `reduced_by` above 0. A cancel of an order that has ended gets 404. The id is checked because Kalshi's changelog of May 2026 admits answers with another order's figures.
- It ended at or after its expiry, or in the instant when it was made, [unless it was seen resting](bugs/kalshi-cancel-in-a-childs-first-millisecond.md).
- Kalshi's stream names one of its own causes, such as `CloseCancel`.

Any other cancel is `unexplained`, and ends its order even if the log holds a cancel of ours. If the stream reports the end while a `DELETE` is unanswered, the report waits for that answer, for at most a second. Meanwhile a query about the child is unclear, and a list settles nothing.

`CancelCauses`, the feed's record of pauses and closes, the times of triggerings, and the gateway's putting off of its own cancels are deleted.

## Options

| Question | Option | Result |
|---|---|---|
| The cause | Date each of our requests, and let none explain an earlier end | Not built. Kalshi gives no time for a triggering, and it would be one more guard on clocks. |
| | Proof only, as above | Chosen. The four marked tests pass. |
| A cause that Kalshi states | End the order all the same, which was the rule as first proposed | Rejected. The venue's word is proof, as it is on a FIX venue. Every close on Kalshi would end orders that could still trade elsewhere, and prevent no wrong trade. `anOrderGoesOnElsewhereAfterACloseThatKalshiStates` holds this. |
| Stopping the desk | Treat every unexplained cancel as a possible pull or restore | Rejected. With one router down, each lost answer, each reactivation and each close during the failover would stop the desk, and a minority must need no operator. |
| | End only the order if the log has a cancel of that child, or the leader's book shows the market closed, or paused within 30 s | Chosen. This guess picks between two outcomes in which the order ends. A pull or a restore that touched only such children goes unnoticed, much as before. |
| A lost child's group | Trigger it at once | Rejected. The answer names no orders, so up to 20 others would end. |
| | The adapter cancels them singly first | Not built. Those cancels would be outside the log and the message limit, so a leader that died among them would leave its successor a reason to stop the desk. A new session also does not know a group's young children. |
| | The adapter reports the child as overdue. The gateway cancels the fence's children through the log, and then has the fence closed | Chosen. It waits until they have ended. At first it gave up 500 ms after their cancels had left, [which ended their orders](bugs/kalshi-fence-ends-other-orders.md). |

## What it costs

- An order ends if its child's cancel gets no answer, or if its leader or session ends between that cancel and its report. So a failover ends the orders that were just then moving or being amended at Kalshi.
- A reactivated market's orders end, unless the stream names the halt as the cause. Kalshi's documents do not say whether it does.
- If the answer is lost, the child's end is booked about a second later. The first version waited the 5 s that any request gets. With two venues on Kalshi's protocol, seed 9 of 24 in the campaign then ended an expired order 3.9 s late.
- A lost resting child is shut out a commit and two round trips later. It costs up to 20 cancels, which is four orders' worth of tokens.
- If both streams miss a close or a pause while a router is out of touch, the desk stops.

How many orders a failover ends was measured in the simulator, with 60 resting orders, a venue whose delay has a median of 20 ms and a p99 of 60 ms, and the leader killed. The desk never stopped.

| Amendments a second | Orders ended in 20 failovers |
|--:|--:|
| 0 | 0 |
| 5 | 4 |
| 20 | 21 |

That is about 50 ms of amendments for each failover.
