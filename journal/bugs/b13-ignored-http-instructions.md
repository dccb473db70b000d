# A change over HTTP ignored its query

**Found by** a model-run tester of clients.

**How it showed.** `POST /v1/orders?outcome=no` bought YES.

**Cause.** Only the calls that take parameters looked at them. Those that take no body likewise ignored one.

**Fix.** The gate refuses a query on any call but a read, and a call that takes no body refuses any but an empty one.

**Cost.** A client that adds a parameter of its own to a change now gets 400.

**Test.** `BadInputTest.noChangeIgnoresAQueryOrABody`.
