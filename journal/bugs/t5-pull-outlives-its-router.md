# A pull was undone if the log explained all its cancels

**Found by** a model-run tester of recovery, on real processes. Release 0.5.0 listed it as a limit.

**How it showed.** A bid was amended while its venue was away, and two routers stopped. The third pulled the child, and died. The other two came back, rested the bid again, and it filled.

**Cause.** The amendment's cancel was in the log. Only the dead router knew that the one which reached the venue was the pull's.

**Fix.** After a loss of the majority, older orders [wait until a pull is ruled out](../possible-pulls.md).

A tester of that fix found that an empty disk made the router deny its pull, and suspected the same of its retirement and of a venue that the pull had missed. Only the folders from before the outage now count, and a live child speaks only for its own venue.

With a lasting witness, a reboot onto an old disk still forgot the pull, although that device was at hand. The kill request is now noted there too.

**Cost.** If a disk was lost in the outage, older orders with no live child wait for an operator. With a router still away, they wait for one list. If no child has outlasted the outage, they wait for that router or an operator.

**Test.** `PullOutlivesItsRouterTest`, and `CancelLogTest.aRecalledChildThatAPullMayHaveCancelledWaitsForASignFromItsOwnVenue`.
