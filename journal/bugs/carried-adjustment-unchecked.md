# An adjustment can place carried size that does not exist

**Found by** a model-run reviewer, on real processes at 8c2546cf.

**How it showed.** On a cluster that had never been upgraded, T0 held 10. `admin adjust T0 C0 alder 100 0.50 --carried --id x1` was booked.
The position then showed 100 on alder and −100 carried, with no profit, and `close` refused it as being "from before the upgrade". A wrong trader, size or sign after a real upgrade would do the same.

**Cause.** `Positions.adjust` takes the size off what is carried, and nothing compares the two first.

**Fix.** The contract's shard is asked first (`ContractChecks.checkCarried`), and refuses a size that is not a part of what is carried. The adjustment is saved only if no operator has changed the desk since, so two cannot place the same size.
Refusing only where nothing was ever carried would have let a wrong size or sign through. The price of the strict rule is that opposite parts on two venues must be booked as ordinary adjustments.

**Tests.** `PositionCommandsTest`, and `BusyFoldersTest` on the folders of earlier releases.
