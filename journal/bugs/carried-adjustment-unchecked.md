# An adjustment can place carried size that does not exist

**Found by** a model-run reviewer, on real processes at 8c2546cf.

**How it showed.** On a cluster that had never been upgraded, T0 held 10. `admin adjust T0 C0 alder 100 0.50 --carried --id x1` was booked.
The position then showed 100 on alder and −100 carried, with no profit, and `close` refused it as being "from before the upgrade". A wrong trader, size or sign after a real upgrade would do the same.

**Cause.** `Positions.adjust` takes the size off what is carried, and nothing compares the two first.

**Not fixed.** The contract's shard should refuse it where the trader has never had carried size. The opposite adjustment frees the position, but [spoils its cost](undone-adjustment-moves-the-cost.md). There is no test yet.
