# The trail lacked a 403's terms, and senders after a restart

**Found by** model-run testers of the books, of the record and of the operator's tools.

**How it showed.** A forbidden request had no `terms`. One that came before a router had its desk had no sender. History showed a sheet's new key as a mere change of a trader.

**Cause.** The gate refused before it read the body, and judged the key by the desk on arrival.

**Fix.** A refused change's body is read first. A line whose key cannot be checked waits for a desk, for up to five minutes and 1 MiB for each call on each thread. History names each row's keys and limits.

**Cost.** Such a line comes late. If no desk comes, it has the key's id and the call's name, but none of the client's words.

**Test.** `AuditedRequestTest`.
