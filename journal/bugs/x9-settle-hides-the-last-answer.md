# Settle did not show the venue's last answer

**Found by** a model-run tester of the console.

**How it showed.** A child that rested at a silent venue looked like one that was not found, and routing the rest was offered.

**Cause.** Only the dialog for several children showed the answers.

**Fix.** The dialog gives the last answer. If there is none, or it was "live", it warns and offers no routing. The router still takes an operator's word about a child that was never answered, since nothing else can end it, and the manual now says so.

**Cost.** Routing the rest of such an order needs the command line.

**Test.** `TrueWordsTest.settleSaysWhatTheVenueLastAnswered`, and the test of a child that was never answered.
