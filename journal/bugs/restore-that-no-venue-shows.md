# FIX hides the gap of a restore that no venue can show

**Found by** a model-run tester of streams. It is open.

**How it shows.** A restore loses a bid that has no child, so no loss is declared. The engine's next Logon gets no News, and the bid still looks open.

**Cause.** The session's cursor is restored with the log. Every term skips versions, so from that cursor the restore looks like an election.

**A fix to try.** Have the first leader after a restore record it in the log, and tell of a gap from every older cursor.

**Test.** `StreamGapTest.alsoIfTheLostOrderHadNoChild`, which is marked as expected to fail.
