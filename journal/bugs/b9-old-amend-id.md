# An old random amendId was applied again

**Found by** a model-run tester of the docs, which admitted it.

**How it showed.** An amendment with a UUID, repeated after 1,100 others, brought its terms back: 5,000 filled for a quote of 100.

**Cause.** Trimming kept only ranges of rising ids. It also dropped a range for a ninth prefix, or when a counter began again lower.

**Fix.** From the log's marker for the new rules on, a range that covers ids is never dropped, and every other trimmed id leaves an 8-byte hash. An amendment that comes with no id gets a rising one.

**Cost.** An order takes at most 100,000 ids that do not count upwards, which is 800 KB. Ids that 0.3.0 had already forgotten stay forgotten.

**Test.** `AmendingTest.noIdIsEverTakenTwice` and `SpentIdsTest`.
