# Dismissing repeats

## The problem

A client repeats an order in doubt until it has a final answer. Without an `enterBy`, the only final answer was to take the order. So a flood that left 200,000 orders in doubt
kept a shard overloaded for minutes, and `flood-queued.yaml` [failed its audit](bugs/f7-floods-of-clients-that-queue.md) on nine cores. A quicker refusal only moves the rate at which that happens.

## Options

| Option | Verdict |
|---|---|
| Save each repeat as a cancelled order | Tried before. It costs most of an order, and never passed at the full rate. |
| Refuse orders with no `enterBy` in a flood, with a 422 | Not built. The client stops, but its order is still in doubt. |
| Make every refusal in a flood final | Not built. A program that sends an id again after a 429, as the docs allow, would always get 410. |
| Let a desk require `enterBy` | Built, as the limit `enterWithinMs`. It helps only the desks that set it. |
| Save the fingerprints of ids that are refused again after 5 s, and answer 410 | Built first. It [failed on four cores](#why-repeats-alone-were-not-enough). |
| **Once a tenth of the refusals are of ids first refused 2 s ago, dismiss every id that is refused** | Chosen. |

A client that follows the docs gives an order up after a 429. So a repeat that late comes from an order in doubt, or from a long queue. A flood with few of them still saves nothing.

## Why the answer is true

- The ledger refuses a submit whose fingerprint it has, so no copy can enter later, under any leader. The 410 waits for that command to commit.
- The leader dismisses only an id that is neither in its ledger nor in the archive, and none after a loss of history.
- Two ids with one fingerprint do no harm to the truth: the second is refused, and told that it never entered. A third of the bits come from the trader's name, so nobody can aim at a colleague's id.
- The fingerprints are kept as long as orders are, [in running time](bugs/untrue-dismissals.md). When the 2 million places are full, repeats get 429 as before. Dropping the oldest would have made a 410 untrue.

A repeat may come through any router, so fronts tell the leader of all their refusals, in batches. Its table of first refusals is only a cache. A new leader starts with none, which puts dismissals off by 2 s.

## Measured

The first design ran `flood-queued.yaml` on nine cores of a machine whose load average was 20 to 70, so the processes got five to seven. One run a row. The audit allows 30 s after the traffic.

| | Elections | Open 30 s after the traffic | Audit |
|---|--:|--:|---|
| Before | 0 | 77,003 | 4,948 `late-final`, 1,182 `not-final` |
| Dismissals alone | 2 | 6,671 | 908 and 30 |
| With [the other changes](levelling-off.md), and no elections under load | 0 | None, from 5 s on | Clean |
| The same with the audit trail, and another seed | 0 | None, from 5 s on | Clean |

On six crowded cores, with dismissals and no elections but before the cheaper refusal, it had 886 `late-final`. With everything, on six cores of which it got four, it had 4,258, and the lead moved twice for its speed. The load was then 1.3 s late itself.

## Why repeats alone were not enough

We had put that failure down to the clients' want of cores. The clients' record of a run on four quiet cores showed the router's part in it. Each of the six late orders that were read had had a 429 within 3 s.
Its repeat then waited for a shared connection, behind the copies that every open order adds every 6 s, and that wait grew to 37 s. The router had had one chance to end the order, and had let it pass.

These are one run each, with everything on four quiet cores.

| Dismissed | Seed | Most open | None open | Taken | Audit |
|---|--:|--:|---|--:|---|
| Repeats, after 5 s | 7101 | 255,700 | 8,542 were left 30 s after the traffic | About 68,000 | 574 `late-final`, 13 `not-final` |
| All, once repeats are 2 s old | 7102 | 104,554 | 6 s after the traffic | About 30,000 | Clean |

The first run took more orders because it went on taking stale ones for 30 s longer. The second also refused 10,211 in its cold warm-up, against 2,120.
The price is that a well-behaved trader in such a flood gets a 410 for a 429, and needs a new id to try again.

The model in `FloodsEndTest` had passed the first design, since a dismissal there needed no commit and never failed, and its clients had no connections to wait for. It now has all three.
Two of its costs are fitted to the first run above, and a test requires it to leave at least as many orders open under the first design.

**Over FIX, through a failover.** Ten sessions each resent 6,000 orders at once to three routers on two cores, and the leader was killed at the 500th dismissal. All were final after 18 s: 45,507 dismissed, and 14,493 filled, as the venue's record agreed.
Under the next leader, 3,000 of the dismissed were sent again over FIX and 500 over HTTP, and all were refused for good. The rejections gave a wrong cause, "a router may have refused it before", and now name the flood.

## What failed

- **A table with one place for each id** left 1,451 open in the model. Two ids that shared a place pushed each other out for ever. Eight places mended it.
- **Waiting for the leader's verdict as soon as one overdue repeat was seen.** A refusal that waits holds its client's connection, so in one run refusals fell from 40,000 a second to 26,000 as the waiting began.
  A router's own repeats of FIX orders were enough to begin it. Refusals now wait only while a tenth of them are overdue.
- **Passing over ids that the archive's filter may hold.** One in a thousand got a 429, and its repeat went to the end of its client's queue. With that, lost verdicts and 5 s, a harsher draft of the model left 858 open. The archive's worker now looks each id up.
