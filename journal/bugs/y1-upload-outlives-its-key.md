# An upload went on after its key was revoked

**Found by** a model-run tester of the operator's tools.

**How it showed.** An upload of 4,001 traders made 36 more changes after its key's revocation had been answered. The last added an operator with a key.

**Cause.** A leader looks only for changes to the caller's keys that the calling router had not heard of. The router checked the key once, at the door. So any call that waited between the door and the leader, while the router heard of the revocation, was checked by nobody.

**Fix.** `HttpCall.trader()` now authorizes anew each time, and every call to the cluster takes its name from there. The slices of one large change stop once the operator's keys or role have changed.
The leader checks against what it has proposed and not only what is committed, and checks again after reading the archive and after asking a venue about a settlement.
A sheet's row for its own operator goes last, so a sheet that replaces that key is still saved whole.

**Cost.** One lookup in a map for each call. It was not timed.

**Test.** `RevokedKeyTest.anUploadSavesNoStepAfterItsOperatorHasLostTheKeyOrTheRole` and `RevokedMidCallTest`.
