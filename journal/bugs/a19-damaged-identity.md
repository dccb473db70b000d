# A damaged `identity` had to be deleted by hand

**Found by** a model-run tester of storage. The router refused to start beside a working majority, and the runbook forbids deleting single files.

**Cause.** The file had no checksum, so only damage to its shape was seen, and that was left to an operator.

**Fix.** It ends with a checksum. A damaged one is moved aside, and the router asks its peers, as with an empty disk.

**Test.** `RecoveryTest.anIdentityFileWithAnyByteChangedIsLearnedAgainFromThePeers`.
