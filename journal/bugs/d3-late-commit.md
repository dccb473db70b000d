# A late commit sent a child after its order's time

**Found by** a model-run tester of the core.

**How it showed.** All routers froze for 1.5 s while a child waited for its commit. It was written 1.25 s after its order's expiry or `workForMs`, and filled.

**Cause.** Time was checked when a child was planned. When it was written, only a `deadline` was.

**Fix.** `VenueExpiry.endOf` gives each child its end, and `Gateway.committed` abandons one that is past it. `workForMs` is counted on the monotonic clock, as routing counts it.
A `workForMs` of 0 asks for one round and names no time, so it gets the default's 5 s. A first round gets at least 100 ms, or `workForMs: 1` would never trade where 0 does.

A lead of the same kind is closed too: a child is also abandoned if its order has been cancelled or killed since it was planned.

**Cost.** An order whose commit outlasts it now ends with nothing sent.

**Test.** `ChildEndTest`.
