# A Python quote traded at a price that its bot had taken back

**Found by** a model-run tester of the clients.

**How it showed.** `set(100, "0.45")` raised `OutcomeUnknown`. `set(100, "0.30")` then returned without sending anything. The first amendment committed, and 100 filled.
A second find had the same root: once its fills added up to the limit on size, every amendment was refused, and the quote stuck at its old price.

**Cause.** `StandingOrder` compared with the last terms that it knew, whatever had become of its last change. It also returned with nothing open while its last order was still being cancelled.

**Fix.** It trusts its order only after a change that succeeded. Otherwise it cancels, waits for the end, and sends a new order, or raises. `withdraw` takes no lock, and overrules each earlier `set`.

**Cost.** A refused amendment costs the quote its place at the venue.

**Test.** `python/tests/test_standing.py`, which is seeded.
