# Children that arrive after their order's expiry

At 0ff7ed3f, three of 20,000 campaign seeds failed `fill-after-expiry`. They have one cause. Times are seconds into the run.

| seed | leader cut from every venue | expiry | first query at the venue | child arrives | fill after expiry |
|---|--:|--:|--:|--:|--:|
| 905371 | 0.845, for 7.2 s | 2.015 | 1.990 | 8.693 | 6,679 ms |
| 911087 | 3.154, for 4.8 s | 4.505 | 4.285 | 8.851 | 4,347 ms |
| 918373 | 2.604, for 4.5 s | 3.813 | 3.814 | 7.968 | 4,155 ms |

In each, a leader that did not yet know of the cut wrote an immediate child to birch, whose finality was `none`. The network held the bytes.
The next leader asked about the child until it came, kept its size reserved, and showed the order as `paused`. When the cut healed, the venue read
the child together with others from the old connection, and filled it within 2 ms. Nothing was overfilled, and no order ended early.

No cancel was sent, because the router cancels only resting children.

| option | why or why not |
|---|---|
| Cancel unknown immediate children too. | The venue refuses a cancel for an order that it has not seen, and does not remember it. The check would pass, and the fill would still happen. |
| Give the child a last time of entry, or shut out the old connection. | That is what `deadline` and `ordered` venues do. A `none` venue offers neither. |
| Reset the old connection instead of closing it. | [Built later](bugs/old-socket-delivers-a-child.md). It drops bytes that are still in the router's own kernel, but not those beyond it, so the case remains. |
| Correct the check. | Chosen. It took a missing cancel for neglect where no cancel could have worked. |

The check counts the seconds in which the shard served that venue after the expiry. For an immediate child, the count now ends at the first query that
reached the venue before the child did. One that the venue already had, and any resting child, are judged as before.
A review found that this also excused a child which a stalled leader wrote after the expiry. So venues now record each child's TransactTime, and only a child
that left in time is excused. A delay in the router's own socket buffer still is.
[The promises](../docs/promises.md#what-is-promised) now state the limit.

## What no router can prevent

**A child that is held up on its way to a `none` venue.** Two measures narrow this: [the old socket is reset](bugs/old-socket-delivers-a-child.md), and [a resting child's cancel is repeated](bugs/cancel-overtakes-child.md).
What remains is a child that is beyond the router's kernel, in a proxy or the venue's own queue, or whose cut heals before its session has timed out.

- Only the venue can refuse it then. That takes a time in the child, a fence, or a memory of the cancel. A venue that keeps a taker's expiry is given one, and a `none` venue has neither of the others.
- It can trade in the instant of its arrival, so no rate of cancels is enough.
- A lost child and a slow one give the same answers for any length of time. To end the order is to guess, and to route its size again can overfill. So it pauses.
- Never to send the venue a child would prevent it. Operators and traders can choose that already.

A shorter time-out for the session would drop more, but would also end sessions with a venue that only stalls, and lose children that would have arrived.

**A resting child on a venue that keeps no expiries.** It trades until the venue has carried out a cancel. If the venue does not read, or the shard has no majority or no path, none can be carried out, for as long as that lasts.

- Cancelling earlier by any margin only covers outages shorter than the margin, and the order does not rest meanwhile. The margin is 100 ms, and [more on a far venue](bugs/far-venues-cancel-comes-late.md).
- A minority could cancel by itself at the expiry. It would have to log on, which throws the real leader off its session, and would trust one clock. The venue's record would then hold a cancel that the log lacks, which is how lost history is noticed.
  `admin pull` does this on an operator's word. It still could not help while all routers or the venue's port are down.
- A venue that cancels on disconnect stops such a child itself. That is the venue's setting.

In both cases the fill is booked, the order stays within its size and its limit, and it is not reported as ended before the venue has answered.
