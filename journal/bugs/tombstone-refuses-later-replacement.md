# A tombstone refused a later replacement that had a deadline

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** A status request found a ClOrdID unknown. A replacement with that id and a ValidUntilTime, sent a second later, was refused as a copy.

**Cause.** The fix for B5 judged a replacement by when it lapses, which ValidUntilTime brings forward.

**Fix.** The call carries the message's own stamp.

**Tests.** `RequestOrderTest.aLaterReplacementWithADeadlineMayTakeANameThatWasCalledUnknown`.
