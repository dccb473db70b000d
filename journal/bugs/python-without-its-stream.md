# The Python client trusted old states when its stream was refused

**Found by** a model-run tester of the clients.

**How it showed.** After a failover to routers with no room for a stream, `set` returned with nothing open, and `finished` raised `Refused` for an order that had filled.

**Cause.** The client learned of fills only from that stream, and passed its refusal on to those who waited.

**Fix.** While the stream is refused, the client reads its open orders each second. Until it has caught up, `set` reads its order first. `finished` raises `OutcomeUnknown` if the key may no longer read the order.
An `OrderStream` that is left with `break` also no longer repeats its last state.

A second tester found that a router which was cut off took the stream and told nothing, so no refusal started the reads, and that a client could not start with no room. The reads now start whenever the stream has been behind for 2 s, and a client with no room starts with no cursor.
So it also reads while a shard is down, if the stream connected then. `test_an_order_is_asked_about_while_no_stream_catches_up` tests both.

**Cost.** One more read for each `set` while the stream is behind, which lasts while a shard is down if the stream connected then.

**Test.** The last three of `python/tests/test_quotes.py`.
