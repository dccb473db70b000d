# The HTTP API: slow readers, large uploads and long exports

The API shares threads and processes with trading, so the question for each large job was how to keep it from delaying
orders. Figures are single runs on a 32-core machine that was busy with other work (load average 30 to 60), with cold JVMs.

## Uploading 30,000 contracts

The file was 6 MB, with six symbols for each contract. It went to three routers with one shard.

| Option | Upload | Elections |
|---|--:|--:|
| One revision of the desk | 5.9 s and 5.1 s | 2 each time |
| Steps of 500 rows, each checking only its own symbols against the desk | 11.6 s | 0 |

One revision was the first choice because it is atomic. But a shard's thread must decode it, check it and add 180,000
books, and meanwhile sends no heartbeat. Each new leader then stalled on the same entry. Steps won: the file is still
checked whole before anything is saved, and a repeat sends only the rows that are still missing. Rows that are valid
only together fall back to one revision, and a very large file of those can still cause an election.

## A stream whose reader is slow

Queueing every message has no bound, and cutting off at the first full socket would drop a healthy client during a large
catch-up. Since an order may skip states, a full socket keeps only the newest state of each order, and the reader is cut
off after 10 s without progress or at 20,000 waiting orders. This was reasoned, not measured against the others.

Tests showed three wrong assumptions about Vert.x 5.2. Its `close` waits for the close frame to leave, which for a client
that reads nothing is never, so we close the channel under it. With a `shutdownHandler` set, the close frame was not sent
in time. And a connection's `closeHandler` is not called after an upgrade, so the connection count leaked one for each stream.

## Export and reconciliation

An export asks for 250 orders at a time, and for the next page only when the last is in the socket. The desk's 298,873
fills of a 60,636-order run on two shards took 6.9 s, command included. There is no index by time, so `from` and `to`
shorten the file and not the scan.

Reconciliation could have been a call that takes a venue's record. That would put a day's fills in a trading process's
heap, so it runs in the command instead, on the export, through 128 temporary files. The same run took 9.6 s, and every
fill agreed with the venues' records.
