# A cancel or replacement waited for its engine to read

**Found by** a model-run tester of the fix to [requests behind a Logon](request-behind-a-logon.md), which brought it in.

**How it showed.** An engine was reading an order's 30,000 fills. It asked about the order, and then cancelled or reduced it. Four seconds later the order still bought 5,000.

**Cause.** An answer waits behind its order's reports, and its request kept the order's turn until then.

**Fix.** Every kind of request gives up its turn once its outcome is known. Only a replacement that had been saved did before.

**Cost.** Such an answer can follow the reports of later requests.

**Test.** `FixRecoveryTest.anAnswerThatWaitsForItsReaderHoldsUpNoLaterChange`.
