# Python's calls failed for 40 s after one router died

**Found by** a model-run tester of the clients.

**How it showed.** Of 800 submits in flight at a killed follower, about 700 ended as `never-entered`, the last after 40 s.

**Cause.** Moving off a dead router was charged to the budget of 20 repeats a second, and the wait for that budget ignored deadlines.

**Fix.** The first try at each router is free after one that gave no answer. A repeat whose turn would come after its deadline fails at once, and one that is given up returns its turn.

**Cost.** Routers that are too slow to answer in 6 s can each get one copy of a call, beyond the budget.

**Test.** The last two tests of `python/tests/test_repeats.py`.
