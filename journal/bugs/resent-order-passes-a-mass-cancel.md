# Other ways past a mass cancel, a final answer and a later Logon

**Found by** a model-run tester of the fixes to FIX's ordering.

**How it showed.** A resent order filled after its engine's mass cancel was confirmed, an order filled after a backup engine's rejection, and an old connection's heartbeat lengthened a lease.

**Cause and fix.** [The design's note](../dating-fix-requests.md#what-a-second-tester-found) has all six.

**Cost.** A replacement's refusal takes one more call to its leader. A resent order is rejected if it was first sent up to 150 ms after another connection's cancel-all.

**Test.** The last three of `MassCancelOrderTest`, `UnknownNameTest.aRejectionThatNeedsNoLeaderIsFinalForAnotherEngineToo`, `SessionEpochTest.soDoesTheRejectionOfAnOrderOrAReplacement` and `LeaseTest.aFixConnectionThatWasTakenOverRenewsNothing`.
