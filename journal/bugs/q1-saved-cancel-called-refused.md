# Python called a saved cancel refused

**Found by** a model-run tester, with a relay that dropped a cancel's answer.

**How it showed.** `cancel` raised `Refused`, which promises that nothing was saved, although the order was cancelled.

**Cause.** When a connection breaks, aiohttp sends a PUT or a DELETE once more by itself. The client saw only the second copy's 503, and took it for the whole attempt's answer.

**Options.** Setting the session's private `_retry_connection` would tie the client to aiohttp's internals. A middleware that hides the error needs aiohttp 3.12. Both would also lose the quick repeat on a connection that the router had closed while idle. Neither was built.

**Fix.** A trace counts each copy whose head was written. A refusal accounts for one copy, and any other leaves the call in doubt. That also replaces the guess, from the kind of error, at whether a request had left.

**Others of its kind.** A cancel-all that got 503 `held-up` has ended some orders, yet Python raised `Refused`, and the command line forgot it if a later attempt was refused. Python also took an amendment's `id-in-use` for a refusal of an earlier attempt, which later amendments may only have replaced. All three now leave the outcome unknown.
By its source, the JDK's client repeats only GET and HEAD by itself, so the command line lacks the first fault.

**Tests.** `test_a_change_that_may_have_taken_effect_is_not_called_refused`, of which five cases failed before, and `CommandOutcomeTest`.
