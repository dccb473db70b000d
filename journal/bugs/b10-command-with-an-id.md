# An order sent with `--id` had no deadline

**Found by** a model-run tester of the docs.

**How it showed.** `buy --id` was held in a proxy, and its `ioc` order filled 20 s after the command had failed.

**Cause.** `enterBy` is one of the terms, so a second run with a fresh one would have got 409. The command left it out.

**Fix.** Every order gets one. If a run is told that its id is in use, it reads that order's `enterBy` and repeats with it, so the router still compares all other terms.
`Crossvenue-Decided` alone would have passed the staged case, but it lapses only after 30 s, which is 14 s after the command fails. See also [how commands are dated](../dating-commands.md).

**Cost.** A second run makes two more calls.

**Test.** `EnterByCallsTest` and `CommandOutcomeTest`. The first asserted that such an order has no `enterBy`, and now asserts the reverse.
