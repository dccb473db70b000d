# Output that could not be written exited 0

**Found by** a model-run tester of the clients.

**How it showed.** `export > /dev/full` exited 0, and so did `list --json`.

**Cause.** `PrintWriter` swallows errors.

**Fix.** The output is checked at the end of every command, including `init`, which shows the first key only once.

**Cost.** `watch | head` now exits 1 when its reader goes. At first any command before `head` also printed an error, which it now leaves out if its output is a pipe.

**Test.** `CommandOutcomeTest.outputThatCannotBeWrittenIsAFailure`.
