# A venue that is away when the cluster starts

The seal and the timeouts described here have been [replaced](waiting-for-every-venue.md).

## The problems

1. **A false loss.** A child settled by hand can outlive its order's retention. Its venue then listed a child that was in neither the
   ledger nor the archive, and the whole desk was cancelled.
2. **Frozen orders.** After a reboot of all with one venue dead, every older order waited for that venue's list, with no way out.
3. **Two gaps after a restore.** New orders were let in after 2.5 s, so a repeat of a submit that only the absent venue had seen traded
   again elsewhere. And a shard whose own lists were clean routed its older orders before another shard's loss had reached it.

## Telling a removed order from a forgotten one

| Option | Outcome |
|---|---|
| Excuse the children that the ledger follows as strays | Not enough. The first release kept none, and one is given up after a week. |
| Excuse numbers up to the last removed version | Rejected. Versions run ahead of numbers, so in a term longer than the retention a real loss would be excused. `OutlivedOrderTest` has the case. |
| Keep the highest removed number in the archive | Chosen. An order above it cannot have been removed. One below it was entered before the retention began, so its live child is cancelled alone. |

## Telling a restore from a power cut

A repeat of a forgotten submit looks like any new order, and the only witness is away. So the gap closes only if new orders wait for that
venue, and a power cut must not wait. The routers have to tell the two apart by themselves.

| Option | Outcome |
|---|---|
| Wait always, until an operator waives the venue | Rejected. One dead venue would stop the desk after a plain power cut. |
| Wait if the log's last entry is old | Rejected. A fresh backup passes, and a long outage does not. |
| Refuse only submits that are marked as repeats | Rejected. HTTP has no such mark. |
| Compare a file's inode number | Rejected. A file system may hand the same number out again straight after the folder is emptied. |
| Compare a file's `ctime` with the one recorded | Chosen. No copying tool can set it. A `chown` also changes it, which only costs a wait. |

Only the leader's folder counts, and its finding goes into the log. A leader whose own folder is intact was elected on a log at least as new as its own.
An empty folder counts as a copy, since it may have been filled from one. The cost is that a power cut of all, a dead venue and a replaced
disk together can need a waiver.

**The gap that stays.** A volume rolled back to a snapshot is the same, bit for bit, as one that lost power at that moment. No rule can
treat the two differently, so the runbook has the operator break the seal.

## Other shards

Older orders now wait for the same reopening as new ones, and that is logged, so a new leader inherits it. A shard that has heard of another's
loss stays closed until the kill switch arrives. A shard's health now gives its awaited venues from the leader's ledger. From the
committed one, an answer early in a term could say "clear" before the start had been logged.
