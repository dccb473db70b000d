# `reconcile --book` doubled a fill that had been repaired by hand

**Found by** a model-run tester of the operator's tools.

**How it showed.** A restore lost a fill of 100, and an operator put it back with `admin adjust`. `--book` then took the position from 110 to 210, though the record stated 110.

**Cause.** It knew only the adjustments with its own ids, and compared the stated positions only after booking.

**Fix.** `PositionGaps` judges each position's fills together, before any is booked. They must move it towards the stated one, and not past it.
Many records state none, so an adjustment by hand since the first fill also stops them, unless the stated position shows that exactly those fills are missing. Matching by size and price alone would miss one adjustment that repairs several fills.

A model-run tester later got past that with a record in local time, which dated the fill after the repair. Unless a fill of the desk confirms a record's times, adjustments from 14 hours earlier now count too.

**Cost.** One more read of the positions. An unrelated adjustment, or a stated position that is out of date, leaves the fills to the operator. Without a stated position, a purchase and a sale of one size at one price that were both repaired by hand pass for a transfer, so their fees are booked twice.

**Test.** `BookingLostFillsTest`.
