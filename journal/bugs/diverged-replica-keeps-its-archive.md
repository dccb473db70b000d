# A replica that diverged kept its archive

**Found by** a model-run tester of storage, as a lead. Reproduced in virtual time, by changing a ledger behind its log.

**Cause.** The recovery replaced only the ledger. The archive was matched by its newest order's version, number and time, so orders with wrong contents stayed, and were served.

**Fix.** A replica that differs from a majority gives up its whole archive, and copies it. It may also restart before anybody notices, so each start now compares every order that the log replays:
its key, terms, status and net fills. The other parts are left out, because an earlier release may have stored them otherwise, and an upgrade would then write every archive again.

**Cost.** That replica does not vote until it has copied the archive.

**What is left.** A wrong order that a peer copies in the second before the alert is not noticed. One that left the ledger between two hashes [now is](wrong-order-between-two-hashes.md).

**Tests.** `StateCheckTest.anOrderThatAReplicaArchivedWhileItDifferedIsNotServedAfterItsRecovery` and `OtherHistoryTest.anOrderWithTheSameNumberAndTimeAndOtherFillsIsReplaced`.
