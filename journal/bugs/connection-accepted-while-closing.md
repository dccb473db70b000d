# A router that was stopping logged an `IllegalStateException`

**Found by** the testers' checker, once, on a crowded machine.

**How it showed.** After SIGTERM, Netty logged "Failed to register an accepted channel", with a stack trace. That connection was closed, and the router stopped as usual.

**Cause.** Vert.x's `shutdown` takes a port's event loops away before it closes the port. A connection that was accepted in between had no loop to go to.

**Fix.** `HttpApi.close` first closes the port, and waits for that. Requests in flight get their second as before.

**Test.** `ClosingTest` holds the accepting thread while the server closes. Without the fix it logs the same trace.
