# A gap in the archive took busts from orders that were kept

**Found by** a model-run tester of the operator's tools. An earlier run had shown it once.

**How it showed.** The archives were backed up before five busts, and the logs after them. After the restore and `--accept-loss`, the five orders showed 100 traded each, for good.

**Cause.** A correction stores a new version of its order. The gap took that version, and the ledger's place in the venue's list was past it.

**Fix.** The entry that declares the loss also sets each venue's place back to the start. Booking a correction twice changes nothing.

**Cost.** Each venue's list is read once more. What a venue no longer lists, or an operator booked, is part of the accepted loss.

**Test.** `BustTest.aBustThatWasInAnAcceptedGapOfTheArchiveIsBookedAgain`.
