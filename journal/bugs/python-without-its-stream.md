# The Python client trusted old states when its stream was refused

**Found by** a model-run tester of the clients.

**How it showed.** After a failover to routers with no room for a stream, `set` returned with nothing open, and `finished` raised `Refused` for an order that had filled.

**Cause.** The client learned of fills only from that stream, and passed its refusal on to those who waited.

**Fix.** While the stream is refused, the client reads its open orders each second. Until it has caught up, `set` reads its order first. `finished` raises `OutcomeUnknown` if the key may no longer read the order.
An `OrderStream` that is left with `break` also no longer repeats its last state.

**Cost.** One more read for each `set` while the stream is behind, which lasts while a shard is down if the stream connected then.

**Test.** The last three of `python/tests/test_quotes.py`.
