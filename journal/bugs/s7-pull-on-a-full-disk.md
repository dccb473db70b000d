# A pull failed on a full disk

**Found by** a model-run tester of the operator's tools.

**How it showed.** With no majority and a full disk, a pull ended with an unknown outcome, and the child rested.

**Cause.** `rescue.key` was written when first needed. On a hung disk that would also have blocked an API thread, and the pull would have waited for its kill request to be saved.

**Fix.** The key is written at the start. If that fails, a refusal that names the file tries again, and gives the cause. A pull waits at most a second for its kill request.

**Cost.** A backup of a running router holds a key that works on it until it restarts.

**Test.** `OwnRouterTest` and `SickDisksTest`.
