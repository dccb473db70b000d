# One venue's result stopped a flat trader

**Found by** a model-run tester, on real processes.

**How it showed.** A trader was long on one venue and short on another. The first paid 0, and the trader was stopped for $555.

**Cause.** The unpaid part kept the mark from before the result.

**Fix.** A result on any venue marks what the others have yet to pay, unless results differ. See [the design](../loss-by-leaders.md).

**Tests.** `LossLimitTest.oneVenuesResultMarksWhatTheOtherHasYetToPay` and `RandomLossesTest`.
