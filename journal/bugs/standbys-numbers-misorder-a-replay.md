# A standby's numbers misordered a replay

**Found by** a model-run tester of [the fix that caused it](replay-loses-orders-behind-a-mass-cancel.md).

**How it showed.** A standby logged on with a reset and cancelled all. The first engine then replayed an earlier bid, which filled.

**Cause.** Its Logon looked like the standby's going on, so its number 23 counted as after the standby's 3.

**Fix.** Numbers decide only where the SendingTimes do not contradict them.

**Cost.** A clock that is set back within a replay was not overruled, until [a later fix](clock-set-back-in-a-replay.md).

**Test.** `MassCancelOrderTest.aStandbysLowNumbersDoNotPutItBeforeAnEarlierReplay`.
