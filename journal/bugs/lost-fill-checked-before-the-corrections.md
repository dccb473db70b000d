# A busted lost fill could be booked just after an election

**Found by** a reading of the code.

**How it showed.** After a restore, the check behind `reconcile --book` passed a fill that its venue had busted or repriced before the restore.

**Cause.** A leader has the venues list their children at once, but first reads their corrections 2 s later. The lists count busted fills.

**Fix.** The check waits until this leader has read that venue's corrections to their end. After 3 s it gives 503, which the command line repeats.

**Cost.** If a venue has been away since the election, its lost fills are booked by hand, or once it is back. A correction that comes after the last read still gets only an alert.

**Test.** `LostHistoryTest.norDoTheyPassBeforeTheCorrectionsHaveBeenRead`.
