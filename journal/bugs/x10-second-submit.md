# Python could not repeat a submit under its own id

**Found by** a model-run tester of the clients.

**How it showed.** The same call in a second run raised `id-in-use`. Beside that, `requote ORDER=11.5` was refused.

**Cause.** Each call made a new `enterBy`, which is one of the terms. `requote` allowed only digits.

**Fix.** After `id-in-use`, the client repeats the submit with the saved order's `enterBy`, so the router compares the rest.

**Cost.** None.

**Test.** `python/tests/test_failing_routers.py` and `FlakyRouterTest.aRequoteTakesAFraction`.
