# A leader with a hung disk kept the lead

**Found by** a model-run tester of storage. Its followers went on committing, but it evicted nothing, until every order was refused. A hung follower said that it was ready.

**Cause.** Only an error counted as trouble with a disk.

**Fix.** A write of the log that has taken 3 s makes the replica unready, and a leader hands over if a follower keeps up. It does not step down otherwise, since an election needs disks too. The time is counted in heartbeats, so a paused process does not blame its disk.

**Cost.** A stall of over 3 s now moves the lead. An archive that hangs on a volume of its own, while the log works, is not noticed.

**Test.** `HungDiskTest`.
