# A crash during `init` left a cluster that nobody could operate

**Found by** a model-run tester of storage, as a lead.

**Cause.** The operator's key was shown last, and the folders were valid before that. A second `init` refused them, and advised starting a router on an empty folder.

**Fix.** `init` first marks each data folder as unfinished, and takes the marks off once it has shown the key. No router starts on a marked folder, so a second run may empty it. It replaces certificates only if they are of the cluster that a mark names.
A real `init` of three routers with TLS was killed at each of its 19 renames. None left a folder that a router would take, and a second run worked each time.

**Cost.** After a crash between showing the key and taking off the last mark, the operator deletes that mark. The router's error says so.

**Tests.** `ClusterInitTest.afterACrashNoRouterStartsOnAHalfMadeFolderAndASecondRunWorks` and `RouterLifeTest.aClusterWhoseKeyWasNeverShownDoesNotStartAndIsMadeAgain`.
