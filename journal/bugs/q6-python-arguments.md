# Python took a bad argument, and failed later for another reason

**Found by** a model-run tester.

**How it showed.** `StandingOrder.set` took a float size once, and then raised `TypeError`, leaving the old bid. A key with its file's line end gave `no-leader` after 20 s.

**Cause.** Nothing checked arguments. The first `set` only sent the float, and the second added it to a `Decimal`. aiohttp's `ValueError` for the key's header passed for a router's silence.

**Fix.** `arguments.py` checks numbers, addresses, lists and the key before anything is sent, and names the bad one. A float counts as it prints, and space around a key is dropped. A `set` with a bad number withdraws the old order, as after any other failure. A `Decimal` given as `pay_for_speed` had also been sent as a JSON number, unlike any other price.

**Test.** `test_arguments.py`, all of whose 21 cases failed before.
