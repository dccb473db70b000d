# A resent order outlived a held-up mass cancel that followed it

**Found by** a model-run tester of streams. Release 0.5.0 did not have it.

**How it showed.** A bid and then a mass cancel were on a cut link. The engine logged on over a way of 200 ms, and resent the bid, which entered. The link healed, and the cancel spared the bid. Its copy got 531=7, and the bid filled.

**Cause.** The engine's own clock had a say only when the order came after the cancel was saved. An open order was judged by its date, which includes the copy's journey.

**Fix.** A resent order and a mass cancel each store when their engine first sent them, and the sweep compares the two.

**Cost.** One more stored number for each resent order. As with a bar, two machines that share a SenderCompID are taken to share a clock, and a tie ends the order.

**Test.** `MassCancelOrderTest.aCopyThatEntersBeforeTheHeldCancelArrivesIsEndedIfItWasFirstSentBeforeThat`.
