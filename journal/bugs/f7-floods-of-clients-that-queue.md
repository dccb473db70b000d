# A flood of clients that queue and repeat outlasts its cause

**Fixed** by [dismissing repeats](../dismissing-repeats.md) and [a cheaper refusal](../levelling-off.md). This page has the cause, and the attempts that came before those.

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

## A second attempt: dismissing repeats

An `ioc` order that a flood had refused, and that came again while the flood lasted, was saved as a cancelled order with the reason `overload`. It took the path of any submit, without the planner.
So the archive, retention and the checks for repeats and lost history all applied, and the log needed no new command.

- A repeat often comes to another router. So fronts swapped hashes of what they refused, through the leader, every 100 ms. No answer's truth rested on those.
- Repeats had their own queue at the leader, and shortened the slices of new orders. Without that, stale orders that no router had seen filled the thread.
- Each front gave one later copy of a dismissed order a 429, and passed the next on.
- An order that could rest was left alone. The first version cancelled 115 of those too, although a `gtc` order must rest.

Everything shared 7 cores of a crowded machine, whose speed drifted by a factor of two. The audit allows until 55 s. Stars mark versions that also dismissed resting orders.

| Clients | Flood a second | Routers | Open orders | Audit |
|---|--:|---|---|---|
| Queue, repeat | 20,000 | As they are | 206,000 at 57 s | 3,227 `late-final`, 479 `not-final` |
| | | Dismissing*, five tunings | 49 at 53 s at best, and 50,000 at 57 s at worst | 27 to 13,159 `late-final` |
| | | Dismissing, with a cheap hash | 1,400 at 53 s | 359 `late-final`, with two elections | |
| Queue, repeat | 11,000 | As they are | 110,000 at 55 s | 4,318 `late-final`, 311 `not-final` |
| | | Dismissing | 3,700 at 36 s | Clean |
| Queue | 20,000 | As they are | 136,000 at 59 s | 2,642 `late-final`, 273 `not-final` |
| | | Dismissing* | 8,100 at 37 s | 17 `late-final` |
| Drop | 20,000 | As they are | | Clean in two of two, with no election. A cancel's p99 was 0.8 and 1.0 s. |
| | | Dismissing | | **248 `late-final` in one of three.** Each had an election, and a p99 of 4.6 to 14 s. |
| | | Dismissing, with a cheap hash | | Clean in its one run, with no election and a p99 of 1.0 s |

**Why it was not kept.** It never passed at the full rate, and it made `flood.yaml` itself fail once. The likely cause was the MD5 of each refused key, in cold code, but that was found with time for only the two runs with a cheap hash.
It also makes a flood save something, and does not help with `gtc` orders. Refusals still outlasted a tester's flood: 681 late refusals against 6,503, the last after 41 s.

On 32 quiet cores, `flood-queued.yaml` and `flood.yaml` were clean in three alternating runs of three, both at `7a802f04` and with this attempt. So the fault needs a machine that is short of cores.

**What the runs taught.**

- The shard takes only about 1,200 orders a second because every thread wants a core. The leader's got half of one, and its profile was flat.
- Refusing before parsing would not keep doubt away. Parsing is a small part of an API thread's profile, and the load spends about as much on an attempt as the routers.
- A router that saves nothing of a first attempt needs two to end an order in doubt. Clients add a copy of each open order every 6 s, and later orders wait behind those.
  About 900,000 attempts were answered in the best run, at about 20,000 a second. So 7 cores leave little margin. That is no proof that no router can pass.
- Two of the 17 late orders were traced. They had ended in time, but their traders had each changed router twice, and heard 12 s late. Why was not found.
- Rejecting a FIX order for good, after a look-up, changed no verdict.

## After the fix of late reports

[That fix](late-reports-after-a-power-cut.md) changed no verdict here, since these orders are late in entering. On 7 cores, `flood-queued.yaml` had 4,704 `late-final` and 499 `not-final`, and `flood.yaml` was clean.
With the fix's first version they had 3,895 and 1,080, and a clean audit. Each is one run.

An outage puts orders in doubt too. With TLS and everything on 7 cores, one power cut of all at the peak left 25,000 open, and some were still entering 30 s after the traffic.

## Tests

The simulator puts no price on work, so `FloodModel` runs the real `Throttle` and `OrderQueue` with modelled clients, at the rates of the 5-core runs.
`FloodsEndTest.aFloodOfClientsThatQueueEndsThoughTheyHaveLostPatience` failed, with 90,185 orders open. Its two controls pass: clients that drop, and fronts that refuse before the clients lose patience.
A fix would have to add its final refusal to the model.

A tester's flood still breaks [the promise on overload](../../docs/scale.md#overload): refusals went on for 40 s after it. On 9 cores, one amendment also got a 503 for being held up. On 5 cores, one batch of cancels had no answer in 6 s, and a child filled 0.35 s after its expiry.
