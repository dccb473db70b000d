# A booked fill counted twice once a restore brought it back

**Found by** a model-run tester, on real processes.

**How it showed.** After a restore, `reconcile --book` booked a lost purchase of 11. That shard was then restored from a newer backup, which had the order. The position was 22, and `reconcile` exited 0 with no difference.

**Cause.** The adjustment is in the desk, which shard 0 had kept, and the fill is in its own shard. Nothing compared the two.

**First fix.** `reconcile` lists a fill that has both an order and a standing `missing-` adjustment, and names the `admin unadjust` to run. The position stayed too large until somebody ran both.

**Fix.** The adjustment's note has always named the child and the execution. So each leader looks those orders up, when its term starts and when adjustments change (`BookedFills`). A restored shard does not reopen until it has done so.

| The shard has | The adjustment | The leader |
|---|---|---|
| The execution, or its child unsettled | Stands | Asks shard 0 to undo it |
| No such child | Was undone by the cluster | Asks shard 0 to book it again, with `.2`, `.3` and so on after its id |
| No such child | Was undone by an operator | Leaves it |

Having the ledger count such an adjustment as nothing was not tried. A ledger cannot read the archive, and statements and `admin adjustments` would each have needed the same rule. An undo is already understood by all of them.

**What raises an alert instead.** Each alert names the adjustments and the commands to run.

- An adjustment by hand, which names no fill, reaches a restored shard whose log lacked it. Most of these are harmless.
- The child has settled without that execution, as one that was settled by hand may.
- The fill is lost again, and its venue has corrected it, or the archive may have removed its order.
- The desk refuses the change, as when it is full.

**What is left.** Positions can be read while the shard is still closed, and are wrong until the undo arrives. A forked desk takes the undo only after the pick. If retention has removed the order that came back before any leader with this fix has looked, only `reconcile` with stated positions shows the difference.

**Tests.** `BookedFillsTest` restores one shard back and forth, and compares size and cash as soon as it reopens. Without the fix it held 22 for 11. It covers the first two alerts. `BookingLostFillsTest` covers what `reconcile` says.
