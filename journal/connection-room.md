# Room for operators

## The problem

Connections were counted only after TLS, and a newcomer past the limit was closed. Silent sockets could take every file, or every
place, and the operator with the kill switch was the newcomer.

## Options

| Option | Verdict |
|---|---|
| Timeouts alone | Whoever reconnects faster than the timeout still holds every place. |
| A port for operators | Its silent connections are the same problem, and every client and firewall needs another address. |
| Close the oldest connection that has shown no key | Under a fast flood, an honest handshake is the oldest within milliseconds. |
| The same, but give each a moment, and stop accepting meanwhile | Chosen. The kernel's backlog is a fair queue that costs no files. |

The moment is 100 ms for a connection that has sent nothing, so a silent backlog drains quickly, and 500 ms otherwise. Vert.x
reports a connection only after its handshake, so the lobby is put on its listening channel through its transport interface.

## Measured

One router with TLS and `ulimit -n 1024`. The time is for a new connection to turn on the kill switch.

| Opened beforehand | Time | Open files |
|---|--:|--:|
| Nothing | 0.03 s | 116 |
| 2,000 silent before TLS | 0.30 s | 620 |
| Then 1,500 on each of the peer and FIX ports | 0.03 s | 686 |
| Then 1,200 silent after TLS | 0.02 s | 677 |
| Then 900 by two traders, of which 450 were refused | 0.01 s | 677 |
| Then 2,000 more silent ones | 1.72 s | 669 |

The old rule kept an eighth of the files, 128 here, and an idle router with one shard and six venues had about 155 open. The share
now also grows with the shards.
