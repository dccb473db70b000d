# A restart that the status asks for can stop a shard in a move

**Found by** campaign seed 12001775, at `da25f45c` and `1ffdb617`. No data was lost.

**What happens.** Three shards go from three replicas to five. While shard 1's newcomers are joining, the status says that router 2 is to be restarted, because it has held shard 0 before.
The operator obeys, and router 3 crashes at the same step. Shard 1 then stops until router 3 is back.

**Cause.** A newcomer needs the bequests of two former replicas, and a bequest is kept only in memory. Router 2's went with its restart, so only router 1's was left.

**Wrong guesses.** I first suspected a sync that never started on router 2, and then a dial that was never repeated. The seed's story does not list the operator's restart.
Printing the services of the process that refused the dial showed that it was a new one.

**Fix.** All that an inheritance needs is now noted beside the witness, which outlasts a process and is never restored with a disk. That was the objection to keeping it on the disk.

- A voter notes its epoch, its rank and its heirs' names (`Bequests`). After a restart it offers the same bequests to the same heirs. So does one that was down at the step.
- A leaver notes its last state, and after a restart serves the log from the folder that it has set aside.
- A newcomer notes its name and the former replicas (`Heir`), and deletes that note before it claims a generation, answers a recovery or votes.
- The status asks for no restart while another shard has a newcomer joining. By itself that would only have hidden the fault, since an operator may restart at any time.

**What the new test found besides.** It restarts each router at eleven moments of both kinds of step, while another loses power. Four of its 88 cases still failed with the notes in place.
While a giver was down, both newcomers fell back to a recovery and asked each other, and one that has answered may no longer inherit.
No decision rests on an answer to a question that carries no claim, so such a question from a fellow newcomer no longer counts.

**What stays.** A reboot loses the notes with the witness. The rebooted replica then counts as a lost disk anyway.

**Tests.** `NewcomerTest.norDoesOneBesideARestart` and `aLeaverThatRestartsDoesNotGiveItsLifeTwice`.

**A second gap.** The newcomer first deleted its note when it joined, a sync before its witness existed. A restart in between left it with neither. See `aNewcomerMayRestartAtAnyMomentOfItsInheritance`.
