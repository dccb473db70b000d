# A read error on a log file was retried for ever

**Found by** a model-run tester of storage, as a lead. In virtual time the replica never joined. An unreadable snapshot on running replicas also kept out a follower that needed it.

**Cause.** Every error of the disk was taken for one that passes, such as a full disk.

**Fix.** A file that fails 20 reads in a row, which takes 5 s, counts as damaged from that point on (`BadSectors`). The log is marked so even if the rest looks whole. A lone replica goes on trying. So does any that cannot open, sync or write.

**Cost.** If a majority cannot read for 5 s at their start, they wait as damaged replicas do, and must be started again once the disks work.

**Test.** `UnreadableFileTest`.
