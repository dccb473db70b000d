# Tests of known bugs

**The need.** CI must pass while a known bug is there, and fail once it is gone. A test that breaks in its set-up must not pass for one that shows its bug.

**How.** Each has JUnit Pioneer's `@ExpectedToFail(value = "the cause", withExceptions = MultipleFailuresError.class)`, and states its promise last, inside AssertJ's `assertSoftly`.
That throws the one error that is expected. A plain assertion or an exception in the set-up fails the build. So does a kept promise. Maven counts these tests as skipped.
A set-up must not use `satisfies` or `assertAll`, which can throw the same error.

An annotation of our own would have been shorter, but the modules share no test code.

**Checked.** Each test was seen to fail at its promise, and to pass with its trigger left out. With the mark on, those passes failed the build, and so did a broken set-up.

**What they taught.** Retired routers that are restored with a file from before the growth elect a leader even while the new routers run. Those know the old addresses, so that case has a fix to try.
And [many children's unheard fills](bugs/mass-cancel-repeats-fills.md) can keep a session down. With 200 children of 500 fills, 12,000 of 100,000 had been read after five virtual minutes, and the session had dropped 364 times. That was not tried on real processes.

**With a model.** A flood whose clients queue and repeat can [fail the audit](floods.md) on real processes, and one run with everything on 5 cores did: 5,675 `late-final` and 1,027 `not-final`. That depends on the machine's speed.
The simulator charges nothing for work: in `flood.yaml` with `orders.dropAfterMs=null`, a short warm-up and a quiet market, it turned down none of 311,869 orders. So its test runs [a model](bugs/f7-floods-of-clients-that-queue.md).

**Which rows are bugs.** For 0.7.0, each row of the known issues was sorted by whether a fix is wanted. Bounds that we chose, such as 16 MiB of freed positions, and orders that wait behind older stops for want of CPU, are limits.
Two bugs have no marked test: [the storm of moves](storms-of-moves.md#still-open), and [the one over TLS](bugs/storm-over-tls-on-two-cores.md). Each needs work to outrun the CPU, and neither has been traced to one cause that a test could hold.

**With real processes.** For a time, copies of 39 staged cases stood in for marked tests. They went with their fixes.
