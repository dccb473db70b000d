# A Logon that was read late misdated what followed

**Found by** a model-run tester who checked records against the promises.

**How it showed.** A router stalled with a Logon unread, and again with an order unread. The order filled 100 after a later cancel-all's 202. A mass cancel that was held up in the same way ended later orders.

**Cause.** The router's own delay passed for the offset of the engine's clock. An order from a cut link was also dated by its arrival.

**Fix.** The offset has two bounds, and [all FIX requests are dated in one way](../dating-fix-requests.md).

**Cost.** A mass cancel that was held up waits up to half a second for a reading of its clock. An engine that stamps whole seconds has orders rejected for up to 2 s after another connection's cancel-all.

**Test.** The first four of `MassCancelOrderTest`, and `CancelAllTest.aCancelWithAVagueDateEndsWhatItSurelyCoversAndSaysSoEachTime`.
