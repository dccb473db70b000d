# In Python, a dead router hid why an order was refused

**Found by** a model-run tester, who submitted during the wait for `admin reopen` with one router killed.

**How it showed.** `submit` raised `Refused` with the code `unavailable` and "Cannot connect", although two routers had answered `awaits-reopen`.

**Cause.** After a 503 the client tries each router, and it reported the last attempt.

**Fix.** An attempt that never left replaces no router's answer.

**Test.** `test_a_dead_router_does_not_hide_why_the_others_refused`.
