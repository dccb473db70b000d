# Python's streams ended for one router's refusal, and hid a 414

**Found by** model-run testers of the clients.

**How it showed.** After a failover, a stream ended at a router that held 64 of its trader's, or at a contract that had been retired. A URL that was too long was tried without end.

**Cause.** Five statuses were final, wherever they came from, and all others were taken for a failed router.

**Fix.** A 429 is raised only once every router that answers has given it, also by the command line. Any other 4xx is raised at once. After a 404, a stream of books that had begun drops the names that are gone.

**Cost.** None.

**Test.** `python/tests/test_failing_routers.py` and `FlakyRouterTest.aStreamIsRefusedOnlyOnceEveryRouterIsFull`.
