# Output that could not be written exited 0

**Found by** a model-run tester of the clients.

**How it showed.** `export > /dev/full` exited 0, and so did `list --json`.

**Cause.** `PrintWriter` swallows errors.

**Fix.** Every command that calls a cluster checks its output at the end.

**Cost.** `watch | head` now exits 1 when its reader goes.

**Test.** `CommandOutcomeTest.outputThatCannotBeWrittenIsAFailure`.
