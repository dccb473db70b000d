# Other changes to the desk could keep a shard's own kill out

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** After a restore of shard 0, another shard sent children for 2 s after the loss had been found. The desk was being edited all the time, and the machine was crowded.

**Cause.** By reading: the kill after a loss, and a quarantine's, were refused if any change at all had come since the shard's version of the desk, and were tried again only every 250 ms. The run's logs do not show whether that was the whole delay.

**Fix.** Their guard is now refused only by a change to the same switch.

**Cost.** None.

**Test.** `DeskHistoryTest.aShardsKillIsKeptOutOnlyByAChangeToItsOwnSwitch`.
