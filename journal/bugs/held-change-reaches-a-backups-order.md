# A held-up replacement changed another engine's later order

**Found by** a model-run tester who checked records against the promises.

**How it showed.** An order and its replacement waited in a paused router. A backup engine was told that no order had the ClOrdID, and used it for 50. The replacement then made that 500, which filled.

**Cause.** Only a later Logon of the same engine, or a replay, made a change check whose order it had found.

**Fix.** A cancel or replacement with no OrderID is refused if another sender gave the order its name after the request may have been sent.

**Cost.** Just after a stall, or after its clock is set back, an engine may need the OrderID to change another sender's new order.

**Test.** `HeldChangeTest.whicheverEngineSentThat`.
