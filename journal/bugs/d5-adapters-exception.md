# An adapter's exception stopped every router

**Found by** a model-run tester of the documents, which admitted it.

**How it showed.** An adapter threw on one feed message. Every router reads every feed, so all three halted, with a bid resting on another venue.

**Cause.** Adapters run on the router's loops, where any task that throws halts the process.

**Fix.** `AdapterGuard` runs all of one session's code: the router's calls, and the tasks and socket handlers that the adapter gives to the loop and network
it was lent. After an exception nothing more is sent or heard on that session, its sockets are closed, and the router is told `closed` in a later turn.
That is a broken connection, which the router already survives. It must drop the later queries too, or an `ordered` venue could be asked on a connection whose order is half written.
A leader on that router stores an alert, once a minute at most.

The router's own code runs inside the adapter's calls to its listener. What that throws is a broken invariant, and still halts, even if the adapter catches it.
So does `OutOfMemoryError`. An adapter that blocks its loop is not covered.

**Cost.** A lambda for each call, in each direction. It was not measured.

**Tests.** `AdapterFaultsTest` throws at each of 20 steps, under real routers. `AdapterGuardTest` tells the two kinds of failure apart.
