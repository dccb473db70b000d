# A flood of clients that queue and repeat outlasts its cause

**Still open.** One part is fixed, and a prototype shows how to fix the rest.

**Found by** testers of the docs and of clients' records. `flood.yaml` with `orders.dropAfterMs=null` fails the audit with `late-final` and `not-final`. `flood-queued.yaml` is that scenario.

## Cause

Clients that try every router make up to 60,000 attempts a second. With everything on 9 cores, the load and the routers got through 20,000 to 30,000, and on 5 cores about 12,000.
The rest wait in the clients. After 6 s, or when its trader reconnects, an order is in doubt. A 429 speaks only of one attempt, so such an order is repeated until it is taken.
Over 250,000 were open when the flood ended, and the shard took 900 to 1,500 a second. So orders were still entering 30 s after the traffic, which the audit condemns.

## Fixed: the router's own repeats

A router repeats a FIX order that is in doubt. It did so four times a second, and one run left about 30,000 pending. After a flood's refusal the wait now doubles, up to 2 s. A cancel cuts it short.
The cost is that such an order may enter 2 s after there is room. It changed no verdict below.
`OrderEntryTest.aPendingOrderIsSeldomRepeatedInAFloodAndEntersSoonAfterIt` counted 81 attempts in 20 s without it. Another test there covers the cancel.

## Runs

The clients never drop. Everything shared a crowded machine, so only the verdicts count. A star marks runs with the fix above, and with the stricter audit.

| Routers | `repeatInFlood` | Cores | Audit |
|---|---|--:|---|
| As they are | No | 9 | Clean in four of four (three*) |
| As they are | No | 5 | 3,031 `late-final`, 598 `not-final` |
| As they are | Yes | 9 | 4,611 and 430; 3,818 and 422* |
| Before the fair shares changed | Yes | 5 | 2,992 and 748. Builds shared its cores, and it was overloaded in the warm-up. |
| Prototype: 410 for 429, with nothing saved | Yes | 5 | None late; 4,352 `refused-yet-saved`, 175 `orphan` |
| Prototype: the leader saves a tombstone for each order that it sheds, then says 410 | Yes | 5 | None late; 3,321 `refused-yet-saved`, 18 `orphan` |
| The same, but only for an id that it has shed before | Yes | 9 | None late; 157 `refused-yet-saved` |

## What that shows

A final refusal ends the overload, even on 5 cores. So it is not true that no router can pass. No router that saves nothing of a refused order can, once the doubt has arisen:
another copy may still be in the client's queue, and would look new.

The prototypes were not kept, since they turn late orders into wrong answers. They did not look in the archive before saying "never entered", and their false answers were not traced further. A right one needs more than there was time for:

- The refusal must be kept for as long as a repeat is recognised, so in the archive, with its copying and retention. A tombstone lasts minutes, which is enough only because a FIX message is dated.
- It must look the id up first, and say nothing final after a loss of history.
- Fronts must pass repeats on to the leader, where they now refuse them. The prototypes had no throttle.
- It changes a promise, that an overload saves nothing of what it refuses. A program that repeats an id after a 429 could get 410.

A bounded table of tombstones in memory was not tried: a flood would fill it, and FIX replacements and cancels of unknown orders need its room.

## Tests

The simulator puts no price on work, so `FloodModel` runs the real `Throttle` and `OrderQueue` with modelled clients, at the rates of the 5-core runs.
`FloodsEndTest.aFloodOfClientsThatQueueEndsThoughTheyHaveLostPatience` is expected to fail, with 90,185 orders open. Its two controls pass: clients that drop, and fronts that refuse before the clients lose patience.
A fix would have to add its final refusal to the model.

The promise check's plan `flood` still breaks P81: refusals went on for 40 s after the flood. On 9 cores, one amendment also got a 503 for being held up. On 5 cores, one batch of cancels had no answer in 6 s, and a child filled 0.35 s after its expiry.
