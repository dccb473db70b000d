# A contract moved to another venue's market while a child could yet fill

**Found by** a reading of the code.

**How it showed.** In a test, a contract was listed only on a venue that had gone silent with a child. An edit replaced that listing with another venue's symbol. The child's fill would have counted as size in the new market, whose result does not pay it.

**Cause.** `Relisting` looked at a child only if its own venue got another listing. The same test decided whether orders are kept out between the check and the edit, so one could also enter and fill then.

**Fix.** A contract gains no listing while an unsettled child is on one that it would lack, or while the new symbol may be another market's. That is judged as for a position. Orders are kept out whenever a listing goes and another comes, on any venue.

**Cost.** A contract whose only venue is halted gains no second venue while a child rests on the first.

**Test.** `RelistingTest.aContractMovesToNoMarketOfAnotherVenueWhileAChildMayYetFill`, and the two tests with a second venue in `RelistingRaceTest`.
