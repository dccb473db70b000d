# The trail lacked a 403's terms, and senders after a restart

**Found by** model-run testers of the books, of the record and of the operator's tools.

**How it showed.** A forbidden request had no `terms`. One that came before a router had its desk had no sender. History showed a sheet's new key as a mere change of a trader.

**Cause.** The gate refused before it read the body, and judged the key by the desk on arrival.

**Fix.** A refused change's body is read first. A line whose key cannot be checked waits for a desk, for up to five minutes and 1 MiB for each call on each thread. History names each row's keys and limits.

**Cost.** Such a request has two lines: an `http-unchecked` one at once, and the whole one later. A second tester showed that a crash otherwise lost it, and that the first fix kept the terms of callers with no valid key.

**Test.** `AuditedRequestTest`.

**Past the room for waiting.** A model-run tester of the operator's tools found that unchecked requests past 1 MiB got no whole line, and no gap. A gap now counts them. The room cannot be shared out by sender, since the router cannot yet tell who sent them. `AuditedRequestTest` has the case.
