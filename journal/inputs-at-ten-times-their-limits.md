# Inputs at ten times their limits

Three real routers with 512 MB heaps were sent each of these at ten times its stated limit, at the leader and at a follower. HTTP requests went eight at once.

- **HTTP:** a body (plain, chunked and with no key), its nesting, a URL, the headers' bytes and lines, an upload (plain and chunked), a sheet's rows, a batch, a page, and a trader's streams.
- **Fields:** an order's and a quote's size, `clientOrderId`, `account`, `venues`, `amendId`, a note, a name, a symbol, a key, and the cap on children.
- **FIX:** a message before and after Logon, a text field, MsgSeqNum, a session's unanswered requests, and a trader's sessions.

Each was refused with its cause, and no router stopped. A frame of 160 MiB on a stream ended its connection. An order filled afterwards. Nothing had to be changed.

Not tried: ten times the limits on connections, requests in flight, exports and a trader's keys.
