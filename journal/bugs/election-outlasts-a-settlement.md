# `HttpApiTest` failed on crowded cores

**Found by** a run of CI at a load average of about 100.

**How it showed.** Settling a child by hand answered 504, where the test expects 200.

**Cause.** The routers' logs show that the leader missed its heartbeats and lost an election while the call waited. The router's answer was right: it said to repeat the call.

**Fix.** The test repeats a settlement that gets an unexpected 504, up to three times, and still demands the same answer. CI starts its real clusters only once the compilers have finished, and runs fewer at once.

**It needs no election.** At a load average of 88, the same call got 504 while both shards kept their terms. The child was settled 4.8 s after the venue's session was lost, and the repeat got 200. A settlement waits 2.5 to 3 s for a venue that has just gone, and a front waits 4 s, so a stall of about a second is enough. What took the other 2 s in that run was not traced.

**Fixed at the cause, later.** A front now gives a settlement 7 s: the 3 s that its leader may wait for the venue, and the 4 s of any call. So an operator whose leader hangs hears of that 3 s later.
`SlowSettlementTest` stalls every router for 1.7 s near the end of that wait, and got 504 without the change. `HttpApiTest` now repeats a settlement only if a shard's term changed during it, since a new leader rightly refuses a call that is so old.
