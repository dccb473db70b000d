# A record that was sorted newest first, or dated ahead, passed as agreeing

**Found by** a model-run tester of the operator's tools.

**How it showed.** A file stated a position of 10 and later of 510, and the desk held 10. Sorted newest first, `reconcile` exited 0. It also exited 0 for a lost fill that a file in local time dated an hour ahead.

**Cause.** The last line of a file was taken for the latest. Without `--to`, everything after five seconds ago was left out.

**Fix.** A record's lines count in the order of their times, and two positions that no time orders are refused. Without `--to`, a fill that is dated over ten minutes ahead counts. A row's price now also shows the decimal mark of its fee, so `1.428` between semicolons is read.

**Cost.** A record that states one position twice needs times.

**Test.** `ReconcileTest.aRecordThatIsSortedNewestFirstReadsTheSame` and the three beside it.
