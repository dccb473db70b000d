# M1: ended terms stayed in memory

**Found by** a model-run fault test of 0.6.0, with 100,000 resting orders and a handover every 5 s.

**How it showed.** Each ended term kept about 150 MB, and two routers of three ran out of memory after 22 handovers.

**Cause.** An ended term's timers did nothing, but stayed on the loop until they were due. One was due after ten minutes, and held the whole leader.

**Fix.** `TermTimers` owns every timer of a term, and cancels them all at its end. Cancelling only the long one would have left the next to be found.

**Left as it is.** An adapter's own timers still run after its session has closed, since they may free what it holds. Kalshi's hold an ended leader for at most 5 s.

**Result.** On real processes with those 100,000 orders, each router had one leader and 220 to 274 MB live after 24 handovers.

**Test.** `EndedTermsTest` counts the live leaders after six handovers. It found nine without the fix, and finds three.
