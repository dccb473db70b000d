# MicroRaft went on after its own exceptions

**Found by** a model-run tester of storage, as a lead. No message from a sound peer is known to cause one, so the test breaks the log or the state machine underneath.

**Cause.** In MicroRaft 0.9's source, a handler logs whatever is thrown and returns. A replica could thus lead with no entry of its term. A failure of the store ends the node, but our own code went on reading and moving its state.
A failed proposal passed for a full log, and a failed snapshot was not even logged.

**Fix.** `InlineExecutor` calls a handler's work without that catch, and `MicroRaftNode` looks at each request's result. Anything but a plain refusal halts the router. Its disk has every promise that has left.

Two catches remain. One drops a message that could not be queued, which Raft allows. The other is around standing for election: a failure of the store passes through it, and by reading nothing else there throws, short of the memory running out, which ends the process.

**Cost.** One reflective call for each message.

**Test.** `MicroRaftNodeTest`.
