# A Rejected replacement's name was lost in an outage

**Found by** a model-run tester of the ledger's limits.

**How it showed.** A replacement got a Reject (3) while its router had no leader. After a reconnection, a cancel that named it got "unknown order", and the order bought 5,000.

**Cause.** A Reject does not wait for its name to be saved, and the save was tried once.

**Fix.** It is tried each second until it succeeds, even after the session has ended. So is that of a refused cancel.

**What stays.** The name is unknown to other routers until then, and is lost if its router dies first or has 5,000 others waiting. An engine that keeps its numbers replays the message, since its checkpoint could not be saved either.

**Test.** `RefusedNameTest.aRejectedRequestsNameIsSavedOnceShard0IsBack`.
