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

## The first choice

Jackson CBOR stayed. No other encoding was built. One that cost nothing would free 14% of the shard's thread, and few of
those microseconds lie between an order and its first child, now that children leave before notices are encoded.

SBE suits the feed: one flat message, 200,000 times a second, read in place. Orders and commands are nested immutable
records with strings and lists, which must be built anyway, and each would need a schema and a mapping in both
directions. With `Codec`, the record is the schema, and its constructor checks what was read.

Jackson's real cost was its first use, which the leader's [dry run](warm-up.md) pays in part.

## The second choice

That held at 667 orders a second. Aiming for 20,000, a prototype with a hand-written codec was run with and without it, at 6,000 a
second: without, the routers spent 17% more CPU. The guess above, that the cost was mostly the first use, was wrong at that rate.

| Option | Verdict |
|---|---|
| CBOR for everything | An order is 359 bytes in a snapshot, and a parent 453 in the log. |
| SBE | Not built, for the reasons above. |
| A codec put together from each record's components at run time | Not built. It would keep the record as the schema, but could not leave out what follows from the rest, and method handles warm up slowly. |
| Hand-written for what is frequent, and CBOR for the rest | Chosen: 206 and 283 bytes. A snapshot of 100,000 orders is written in 100 ms, from 312, and restored in 312, from 1,048. |

The sizes and times are from `LedgerBenchmark`, against release 0.2.0, on a crowded machine.

- A child's id, and a fill's child and venue, are written as the child's place. Times and versions are offsets from the order's.
- The prototype wrote enums' ordinals, which a reordering would silently change. `StoredCodes` lists the stored order, and refuses to load if
  a constant is missing.
- The prices seen on arrival are written once and hardly ever read, so they stay as bytes inside a decoded order.
- Equal orders give equal bytes. The state's hash depends on that, so the writer never goes by an object's identity.
- The price is that a new component of an order must be written in two more places. The round-trip test draws components by reflection,
  so forgetting one fails at once.
