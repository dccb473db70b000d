# `HttpApiTest` failed on crowded cores

**Found by** a run of CI at a load average of about 100.

**How it showed.** Settling a child by hand answered 504, where the test expects 200.

**Cause.** The routers' logs show that the leader missed its heartbeats and lost an election while the call waited. The router's answer was right: it said to repeat the call.

**Fix.** The test repeats a call that gets an unexpected 504, up to three times, and still demands the same answer. CI starts its real clusters only once the compilers have finished, and runs fewer at once. Nobody else has checked the changed test.
