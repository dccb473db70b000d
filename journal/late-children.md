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
| Reset the old connection instead of closing it. | Not tried. It would drop bytes that are still in the router's own kernel, but not those beyond it, so the case would remain. |
| Correct the check. | Chosen. It took a missing cancel for neglect where no cancel could have worked. |

The check counts the seconds in which the shard served that venue after the expiry. For an immediate child, the count now ends at the first query that
reached the venue before the child did. One that the venue already had, and any resting child, are judged as before.
A review found that this also excused a child which a stalled leader wrote after the expiry. So venues now record each child's TransactTime, and only a child
that left in time is excused. A delay in the router's own socket buffer still is.
[The promises](../docs/promises.md#what-is-promised) now state the limit.
