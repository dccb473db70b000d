# A vouch did nothing beside a router whose disk had hung

**Found by** a model-run tester's reading of the code, and then shown in virtual time.

**How it showed.** A rebooted router waited for an answer from one whose disk had hung. `admin vouch --without` was taken, and the shard stayed down.

**Cause.** A vouch excused only a router with no link. One with a hung disk keeps its links, and answers only after a sync.

**Fix.** A vouch also excuses a router that has left the recovery unanswered for 10 s. To the others that is the same as a router that is cut off.

**Cost.** A disk that is only slow for that long is written off too, if an operator has vouched. Its router then needs an empty folder.

**Test.** `RebootTest.aVouchGoesOnWithoutAPeerThatIsLinkedButWhoseDiskHasHung`.
