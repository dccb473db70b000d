# Python's `order_stream` hid the state that a restore had brought back

**Found by** a reading of the code.

**How it showed.** With a scripted router, a stream that had told version 7 of an order told neither version 2 nor 3 after a gap.

**Cause.** It told only higher versions than the last. A real cluster's new versions pass all lost ones, so there it would hide only the restored state.

**Fix.** After a gap, an order's next state is told if its version differs.

**Test.** `test_versions.py`.
