# One trader's costly bodies cost another its lines at a stop

**Found by** a model-run tester of the audit trail's fixes.

**How it showed.** After 30 refused bodies of one 60 KB word, another trader's lines came 3 to 8 s late. A clean stop then dropped its confirmed orders in three runs of five, and stated a gap.

**Cause.** Since valid text stays whole, one body can take two seconds to search for keys. A stop waited two seconds for the writer.

**Fix.** After a second, a stop shortens the long entries that still wait, and gives the writer four more.

**Cost.** A stop beside a hung disk takes 3 s longer.

**Since then** [the search has been bounded](m9-late-audit-lines.md), and the shortening at a stop has been deleted with its test.

**Test.** `AuditFilesTest.aStopThatRunsOutOfTimeShortensWhatStillWaits` failed without the fix.
