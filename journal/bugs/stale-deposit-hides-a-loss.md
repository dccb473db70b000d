# A stale deposit hid the loss of three disks of five

**Found by** a reading of the code, and then shown in virtual time.

**How it showed.** A router left its witness with a peer, which was then cut off. The router recovered from the other three, and saved more entries with two of them. Those two lost their disks, and its own was put back to the stop. The shard then went on without the entries, and gave no warning.

**Cause.** The keeper had missed the recovery, so it returned the old witness, which replaced the newer one. Generations kept the old life from voting. But in the next recovery that witness still counted as proof that the disk had forgotten nothing.

**Fix.** A replica ignores a deposit from an earlier generation than its own witness's. If a reboot has taken that witness, the recovery itself notices: a witness is no proof once a peer knows of a later generation.

**Cost.** A recovery that was cut short and begun again counts as having no witness. If a majority is then unproven, the shard waits for the venues' lists, as after a power cut.

**Test.** `RebootTest.aDepositFromAnEarlierLifeDoesNotReplaceTheWitnessOfALaterOne` and `norDoesItHideThatEntriesMayBeLostIfThatWitnessIsGone`.
