# A witness that outlived a reboot vouched for a restored disk

**Found by** a model-run tester of the docs, which admitted it. With `witnessDir` on the machine's own disk, a machine's snapshot brought back the witness with the log. The restored
follower made a majority, an acknowledged order read as 404, and its repeat filled again.

**Cause.** Nothing checked the folder.

**Fix.** A router refuses to start unless `witnessDir` is on a `tmpfs` or `ramfs`, and names the next step. Writing the kernel's boot id into the witness was passed over: a container that is
restored on a machine that stays up has the same one.

**Cost.** A cluster with such a folder must change the setting to upgrade. A virtual machine that is restored with its memory still defeats any witness.

**Test.** `RouterLifeTest.aWitnessThatWouldOutliveARebootIsRefusedWithTheNextStep`.
