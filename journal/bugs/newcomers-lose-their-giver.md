# One lost disk needed an operator while three replicas became five

**Found by** the simulator, in seed 101, under a change that had only shifted its timing. A former replica lost its disk just after the step, and the shard waited for a vouch. Nothing was lost.

**Cause.** Both newcomers were copying the log from that router. One failed copy made each give up its [inheritance](a11-crash-during-a-move.md) and recover, although the other two former replicas would have served.
The recovery then found three empty disks of five.

**Fix.** A newcomer in an added rank asks again, and recovers only after three failed copies, or if its givers do not answer. After a move it has one giver, so nothing changes.

**Cost.** Where no giver can serve, its recovery begins about two seconds later.

**Test.** `NewcomerTest.norDoesOneThatIsLostWhileTwoNewcomersInherit`, for each former replica at 30 moments.
