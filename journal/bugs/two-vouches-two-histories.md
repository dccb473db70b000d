# Two vouches gave one shard two histories

**Found by** a model-run tester of [recovery from a leaver's log](../late-leavers.md). Two replicas each had `--accept-loss` before the third returned, and only one had heard `--without` for the leaver.
One took the leaver's 70 entries and applied them. The other took 50 and went on with the third replica, so the first never became ready.

**0.6.0** passes that test, because it never used a leaver's log. It has the same fault without a move. Of five replicas, one reaches router 4 and is slow to write that router's log. Three others are told to go on without router 4, and elect a leader from a shorter log.

**Cause.** Which logs a replica may choose from depends on whom it reaches and what it was told. Each chose from answers that did not show what its peers were choosing.

**Fix.** A replica that needs a vouch chooses alone.

- It says that it is next, and asks once more. It goes on only if no peer is next, or is copying or writing a log. Of two that are next, the higher router number gives way.
- A replica that needs no vouch waits only for one that is next. That one's question makes it begin its round again, so it cannot act on an older answer.
- A leaver's log is not taken once a peer votes after an accepted loss that the leaver never heard of.

A recovery in which nobody is vouched for has no more rounds than before.

| Option | Verdict |
|---|---|
| Pass every `--without` on with the answers | Not built. Replicas would still differ in whom they reach. |
| Take a leaver's log as uncommitted | Not built. Its snapshot may be past the others' logs. |
| Take turns only where a shard has moved | Built first. It fixed the tester's case, and failed the one with five replicas. |
| Take turns in every recovery without a working majority | Not built. It would slow each start after a power cut. |
| Take turns whenever a vouch is needed | Chosen. |

**Cost.** A vouch now waits for a peer that is stuck copying or writing a log. The status names that peer. Of two words that disagree, the one whose replica chooses first decides whether the leaver's log is used.

**Tests.** `LateLeaverTest.twoReplicasThatWereToldDifferentThingsTakeOneHistory` failed in two of its four cases. `aReplicaWaitsForThePeerThatIsChoosingAndNamesIt` and `MajorityRecoveryTest.aVouchWaitsForAPeerThatIsTakingTheLogOfTheRouterItNames` failed too.
Of 100 random orders of the three words and the restart, nine ended with two histories before the fix, and none after. Half of the runs also had a replica killed. No test isolates the round that begins again, or the last rule of the list.
