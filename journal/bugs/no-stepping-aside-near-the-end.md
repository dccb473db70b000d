# An order near its end could not ask a colleague to step aside

**Found by** a model-run tester of routing.

**How it showed.** An order waited in vain for a cheaper venue, and then ended with 0 of 1,000, which stood behind one contract of a colleague's. So did an order whose size came in its last half second, or 2 s before its expiry.

**Cause.** Stepping aside had only the time for waiting on a better price, which is over just when an order falls back. And size behind a colleague did not count as a fallback that needs time.

**Fix.** It always has at least half of the order's remaining time, which leaves the rest for a dearer venue. A wait ends soon enough for such a fallback, cancel included.

**Cost.** A colleague can step aside for a taker that then runs out of time.

**Test.** `LateSteppingAsideTest`.
