# A mark that lasted two seconds made a lasting breach

**Found by** a model-run tester, on real processes.

**How it showed.** A listing was added for the wrong outcome, or the tighter of two venues fell silent. Traders were stopped for $368 and $227, and no price had moved.

**Cause.** The mark had a price of its own, with none of the doubts that a stop's trigger has.

**Fix.** Marks use the one market price. While it is in doubt or widely crossed, or a venue's book is missing, a mark moves only as far as a sure bid or offer forces it. See [the design](../loss-by-leaders.md).

**Cost.** While a venue is missing, a mark can lag the middle by half the spread.

**Tests.** `LossLimitTest.aListingThatIsBarredAsCrossedMovesNoMark` and `norDoesAWideVenueWhileTheTightOneIsMissing`. The first passed once the one market price had left barred listings out.
