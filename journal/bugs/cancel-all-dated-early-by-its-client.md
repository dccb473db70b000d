# A client dated its cancel-all before the orders that it was for

**Found by** a model-run tester, on real processes behind a proxy that delayed answers.

**How it showed.** A second Python process opened a client and called `cancel_all()`. Its first answer from `/v1/status` had come a second late. The call succeeded, and 16 to 18 of about 28 earlier orders stayed open and then filled. A steady link of 200 ms each way left one.

**Cause.** A reading of the cluster's clock has two bounds, and the client kept only the earlier. So `Crossvenue-Decided` was early by the answer's delay, and the router spared the orders as later ones. The console did the same if the browser's clock was behind. The command line errs late.

**Fix.** Both keep both bounds. A cancel-all takes the later one, and everything else the earlier. A router dates no request after its arrival, so erring late is safe. When it opens, the Python client reads the clock up to twice more if the bounds are over 20 ms apart.

**Not chosen.** Dating everything late, as the command line does, would let an order that is held up pass the cancel-all that its client sent just after it.

**Cost.** Up to two more round trips when a distant client opens. A held-up cancel-all reaches further by the quickest reading's way to the router.

**Tests.** `python/tests/test_clock.py`, and the console's `HeldChangeTest.aCancelAllIsNotDatedEarlyBySlowAnswers`.
