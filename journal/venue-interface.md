# The venue interface

## The problem

The router knew the simulated venues' wire format, and a new venue meant editing two of its classes. It also ran with the lab on its
class path. Kalshi and Polymarket US differ from that format in four ways that an interface has to allow: REST beside a WebSocket, a cancel
that needs the venue's own id, fills with no cumulative size, and a fence that must outlive the leader that made it.

## Options

These were weighed on paper. Only the last was built.

| Option | Outcome |
|---|---|
| Only bridges that speak our dialect | Still possible, but each adds a process and a queue in which a child can wait, which weakens `ordered`. |
| An adapter that owns its children: it reconnects, asks and says when one is dead | Every stranger would have to get safety rules 2 to 4 right again. |
| A thread-safe listener that any thread may call | The built-in adapter and the simulator would pay for a queue that they do not need. `Loop.execute` is that queue for those who do. |
| Store the venue's order id in the ledger | It would not cover the child whose acknowledgement was lost, so an adapter must be able to look an id up in any case. |
| **Sessions that only translate,** one for each connection, with declared `Guarantees` | Chosen. The router relies only on what both the desk's terms and the session declare. |

The fence is a string that the session gives when a child is planned. It commits in the intent and comes back with that child. The router
does not interpret it, because no adapter that could use it exists yet.

## The move changed nothing

Simulated `desk-peak.yaml` on seeds 11, 12 and 13, with the fence left out of the intent, gave the same reports and fingerprints byte for
byte as before the move: p99 52.85, 52.12 and 52.86 ms. Storing the fence adds a byte to each intent, which shifts the simulated
schedule: 53.48, 53.30 and 53.20 ms.

## What a second adapter found

We wrote a throwaway adapter against the release archive alone, with blocking HTTP on its own threads, cancels by the venue's id, and
fills with no total. It passed the contract, traded on a real router, and cancelled a resting child after that router was killed and
restarted. Writing it, and reading the router as its author would, showed these faults:

| Fault | Now |
|---|---|
| The archive had no testkit. | It is in `lib/testkit/`. |
| An event handed over after a feed had closed reached the books, and could mark them live. A feed that never confirmed its close was never reopened. | Each connection has its own listener, which ignores late events. |
| `admin venue` took a finality that the adapter does not keep, and the router ignored it in silence. | It is refused, with what is offered. |
| The contract passed an adapter that ends a child with too small a total, which overfills, or that calls back during a call. | Both fail. |
| The contract waited a minute for a session that had closed, and did not say why. | It fails at once, with the reason. |
| A damaged jar, or one with no services file, was answered with "another one needs its jar". Each jar was loaded twice. | Each has its own message, and a jar has one loader. |

## Left

Sizes are whole contracts, and both real venues can fill fractions. An adapter shares the router's libraries and process, so one that
blocks or throws takes its router down. `venueIsolate` does not cut an adapter's own sockets.
