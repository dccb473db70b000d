# The options that a second run advised got 409

**Found by** a model-run tester of the fixes to streams and the command line.

**How it showed.** Two runs of `buy --id mine` were left in doubt. A third, with the options that the second advised, was refused "with other terms", though the order was the user's own and had filled.

**Cause.** Each run advises its own `enterBy`, and the order has that of the run that made it. [The look-up](b10-command-with-an-id.md) of that time was skipped when `--enter-by` was given.

**Fix.** The look-up is always made. A deadline only decides whether an order enters, and the router still compares every other term.
Advising `--id` alone would also have worked, but each repeat would then have a new deadline, and could enter an order long after it was wanted.

**Cost.** The command line no longer refuses a repeat that differs only in `--enter-by`. The API still does.

**Test.** `EnterByCallsTest.theOptionsThatAnyRunAdvisesFindTheOrderOfAnotherRun`.
