# Encoding log entries and calls

## The question

`Codec` writes records as CBOR arrays with Jackson. It took 22 to 31% of the simulator's CPU, so should log entries and
calls move to SBE, as the feed has?

## What a real router spends

The simulator has no system calls, and runs every router in one thread. A profile of a real leader's shard thread on
`router-only.yaml` (async-profiler, 639 samples in the first seconds of traffic, on a busy machine):

| Work | Share |
|---|--:|
| Decoding feeds and updating books | 20% |
| `send` and `recv` | 19% |
| `Codec.encode`, mostly notices to fronts | 9% |
| `Codec.decode` | 5% |

On the API threads, decoding notices is just under a fifth.

## The choice

Jackson CBOR stays. No other encoding was built. One that cost nothing would free 14% of the shard's thread, and few of
those microseconds lie between an order and its first child, now that children leave before notices are encoded.

SBE suits the feed: one flat message, 200,000 times a second, read in place. Orders and commands are nested immutable
records with strings and lists, which must be built anyway, and each would need a schema and a mapping in both
directions. With `Codec`, the record is the schema, and its constructor checks what was read.

Jackson's real cost was its first use, which the leader's [dry run](warm-up.md) pays in part.

## Left

Every change sends the whole order to its trader's front, with the prices seen on arrival, which no stream shows. Sending
differences would save the most, but a front would have to keep each open order, and rebuild them at every failover.
