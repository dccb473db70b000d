# One stall ended stepping aside for the rest of an order

**Found by** a model-run tester of the routing fixes. After a venue stalled for 3 s, an order with 15 s to work filled 0 of 1,000 behind one contract of a colleague's.

**Cause.** An `ioc` order noted each venue where it had waited in vain for a cancel, and nothing took the note away.

**Fix.** The note is the wait itself, and lapses once its children have left. No cost is known.

**Test.** `OwnOrdersTest.aTakerThatWaitedInVainAsksAgainOnceTheVenueHasAnswered`.
