# A lost child at Kalshi kept a reached stop from triggering

**Found by** a model-run tester.

**How it showed.** One colleague's bid rested at 0.50, and another's was lost and shut out. Other firms fell to 0.44, and a sell stop at 0.45 waited for as long as anybody watched.

**Cause.** The lost child's claims, for joining and for the cancel that shut it out, kept its size in doubt until it ended. The first fix ended only the first claim. It passed its unit test, and failed on real processes.

**Fix.** Both end when the venue says that it does not have the child, and a later cancel claims nothing.

**Cost.** None measured. On real processes the stop triggered in 0.1 s.

**Test.** `OneMarketTest.aChildThatItsVenueDoesNotHaveHoldsNoStopBack`.
