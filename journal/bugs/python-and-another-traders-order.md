# Python's `finished` never returned for another trader's order

**Found by** a reading of the code.

**How it showed.** An operator's program waited for good, and `current` kept giving the first copy.

**Cause.** Both relied on the client's own stream, which has only its own trader's orders.

**Fix.** For another trader's order `current` asks a router, and `finished` does so each second.

**Cost.** Such an end is seen up to a second late.

**Test.** `test_versions.py`.
