# After a power cut at the peak, reports are heard seconds late (open)

**Found by** a model-run checker, in the outside check's run "Ten" on one machine. After the cut of all, the leader admitted its backlog at about 1,100 orders a second, and heard its venues up to 6 to 9 s late.
The audit found 89 `late-final` on a crowded machine, and one on a quieter one. No order was lost or wrong. No run was made without the cut, or on 0.3.0.

**Cause,** by reading. A new leader's first 10,000 orders are no flood, so it goes on admitting them however far behind the venues' reports are.

**Not tried.** Admitting nothing while reports have been behind for long. It has no test yet, since the simulator puts no price on work.

## The runs

All had TLS and the desk's peak, with routers in network namespaces and power cuts of disk images. Two earlier runs of "Three" under light load stopped for faults of the script.

| Faults | Commit | Seed | Promises: held, broken, untested | The load's audit |
|---|---|--:|---|---|
| Ten, under light load | 99d1e945 | 3 | 45, 0, 1 | Clean |
| Three | b34654ac | 596783 | 36, 2, 8 | Clean |
| Three | 4e7685d2 | 667761 | 37, 1, 8 | Clean |
| Three | 7a802f04 | 731907 | 45, 0, 1 | Clean |
| Ten | b34654ac | 80720 | 42, 2, 2 | 89 `late-final` |
| Ten, quieter | b34654ac | 80720 | 44, 0, 2 | 1 `late-final` |

Three's were [a false 404](bug-cut-off-router-denies-a-new-trader.md), which ended the client early, and [an old book](bug-book-from-before-a-partition.md). The last run came after their fixes.
Ten's two look like the checker's: `CANCEL_HOLDS` does not take `expiry` for a stop, and `OWN_SIZE` does not know of a child that was never sent. Neither check has been changed.
