# After a restore, a cancelled order rested again at Kalshi

**Found by** a model-run tester of venues, in 3 runs of 3.

**How it showed.** A trader cancelled a bid after the backups were taken. Two seconds later another child of its order group was lost on the way, so the router triggered the group. After the restore, the bid's child was booked as `fenced`, and a new one bought 100. Without the lost child, the desk stopped, as it should.

**Cause.** Kalshi says that a group was triggered, but not when. So the adapter let a triggering that this session did not cause explain every cancel in the group. [A cancel by hand](kalshi-later-group-hides-a-cancel.md) can be hidden in the same way.

**Fix.** [Only proof](../kalshi-cancels.md) lets a cancelled child's order go on. A triggered group explains nothing.

**Test.** `KalshiRacesTest.CancelThatARestoreForgot`, with a control.
