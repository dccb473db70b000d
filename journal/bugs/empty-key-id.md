# Revoking a key with an empty id revoked all

**Found by** a model-run tester of clients.

**How it showed.** `admin revoke-key T0 ""` took both of the trader's keys, and exited 0.

**Cause.** Vert.x drops a trailing slash, and parts that are empty or dots, so the path matched the call that revokes all.

**Fix.** No path under `/v1` with such a part matches a call, and operators' commands refuse an empty name.

**Cost.** A client that ends its paths with a slash now gets 404.

**Test.** `BadInputTest.aPathWithAnEmptyPartIsNoOtherPath`.
