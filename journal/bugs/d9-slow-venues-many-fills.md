# A slow venue's many fills were never read to their end

**Found by** a model-run tester of the core.

**How it showed.** A child had 1,500 unreported fills on a venue 600 ms away by the round trip. Every query asked for the first 1,024, and the order never ended.

**Cause.** `FillCursor` counted only the answer to its newest query, and a new one left every 500 ms.

**Fix.** It counts the first answer to any query that asked from its present place.

**Cost.** None.

**Test.** `OneChildsTroubleTest.manyFillsAreReadToTheirEndHoweverLateTheAnswersCome`.
