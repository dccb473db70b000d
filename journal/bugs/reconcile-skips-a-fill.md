# `reconcile` passed a record with a fill that the desk lacked

**Found by** a model-run tester (the operator's tools).

**How it showed.** It exited 0 if the extra fill was on a last line that was cut off, or had an event such as `fill ` or `busted`.

**Cause.** An unfinished last line was taken for one that the venue was still writing, and an unknown event for one that does not matter.

**Fix.** It waits a second for the rest of a last line, and then refuses the record. An unknown event with an `execId` is refused too.

**Cost.** None.

**Test.** `ReconcileTest`.
