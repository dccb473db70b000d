# A request right after the Logon closed the session

**Found by** a model-run tester of the ledger's limits.

**How it showed.** An open order had 76,000 fills. A status request, mass status or trade capture that came before the opening reports had ended closed the session, although the engine read as fast as it could.

**Cause.** Only the stream told a long order in slices. An answer sent all of its order's untold reports at once, and they passed the limit of 16 MiB unread. Cancels, replacements and repeated orders did the same.

**Fix.** Every state is told in slices if it is long, whatever brought it, and an answer waits behind its order's reports (`UnsentReports`). A cancel or replacement is still saved without waiting for them.

**Cost.** The answer comes at its reader's pace. At first [later requests waited too](change-waits-for-a-reader.md).

**Test.** `FixRecoveryTest.noRequestMakesALongHistoryComeFasterThanItIsRead`.
