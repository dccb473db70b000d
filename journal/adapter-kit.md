# The adapter kit, and text from stock FIX engines

**The contract passed adapters that lose money.** Its only test of repeats used an acknowledged order, so resending the
unacknowledged ones passed, and it only ever bought. Now the mock loses acknowledgements, and tells the terms that it read.

- Checking terms by fills was the other choice. It needs a matching engine in every mock, and misses a limit that is only a little off.
  `postOnly` is checked by its effect, because an adapter whose venue lacks it must reject the child itself.
- A retry is watched for in real time, for 3 s. A virtual clock would cover any delay, but not a retry on an HTTP client's own thread.

**`ServiceLoader` found nothing in a router,** because the jar was not the thread's context class loader. Setting it once for a shard's
thread cannot work with two jars. So proxies set it for each call, task and network handler of an adapter from a jar. The built-in adapter has
none. Their cost was not measured.

**"Müller" from QuickFIX/J** arrives as ISO-8859-1. Making that the only default would have changed the ids of released UTF-8 clients, so that a
repeat could trade twice. Instead bytes that are not UTF-8 are read as ISO-8859-1, and the connection is answered so. A new connection
cannot know this before its first reports, so the Logon can say it.

**Ed25519.** The first guess, that BoringSSL cannot serve such a key, was wrong. Our check of a key against its certificate signed no bytes,
which the JDK's EdDSA does not verify. A mutual handshake with such keys did fail under BoringSSL, so that is refused at the start.
