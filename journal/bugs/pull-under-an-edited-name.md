# A pull logged on under an edited name, and found nothing

**Found by** a model-run tester of the operator's tools.

**How it showed.** With `logonName` edited in its file, a router that had started with no majority said that no child was live. Five were.

**Cause.** With no desk, the pull took the file's terms.

**Fix.** Each router keeps the desk's logon names on disk, beside the names of its venues.

**Cost.** None.

**Test.** `PullTest.aRouterThatStartsAloneLogsOnUnderTheStoredNameWhateverItsFileSays`.
