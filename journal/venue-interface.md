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

## How Kalshi and Polymarket US would map

This rests on unofficial copies of the venues' documentation from late 2026. Nothing here has been tried against either venue, so check
each row before you rely on it. For Polymarket US it means the institutional API, since retail orders there have no client id.

| | Kalshi | Polymarket US |
|---|---|---|
| `OrderSession` | A REST client and a WebSocket for orders and fills, on the adapter's threads. Say `loggedOn` once the channels are subscribed, and `closed` when the socket drops. | One FIX session for each shard. It answers resend requests with gap fills. |
| `place` | One POST with the child's id as the client order id, never retried: the venue accepts an id again once its order has closed. A timeout or 5xx is `Unclear`. | NewOrderSingle. An immediate order that ends as Expired is `CANCELLED`. |
| Expiry | `expiration_time`, in whole seconds. A past one is rejected. | 59=6 and 126. |
| `cancel` | REST needs the venue's own order id, and the ticker. Keep the ids from acknowledgements and lists. A new leader has none, so look the child up and drop that cancel; the router repeats it. | OrderCancelRequest by the child's id. "Unknown order" may mean filled, so it is `Unclear`. |
| Fills | The stream gives no cumulative size. Report `WORKING` with a `filled` of 0 and the fill; the router adds fills up by id. A cancel's answer has no filled total, so read the order before you report its end. | Execution reports have the total, the id and the fee. |
| `query`, `list` | Page through the ticker's orders and match the client id, then fetch the fills by the venue's id. Reads can lag without bound. | FIX has no status request. Answer from the drop copy, with the REST search as a last resort: it allows 12 calls a minute. |
| `fence` | The id of an order group, which `place` puts on the order. A successor gets it back from the intent, and triggers that group so that no such order can still enter. Its siblings die too, so a resting child may need a group of its own. | A bound on the FIX sequence numbers that this logon will use. A successor logs on above it and gap-fills. That needs a session which does not reset at logon. |
| `finality` | `none`. The fence stops a late arrival, but no read is documented to be newer than the fence. | `none`, for want of both a documented fence and such a read. |
| `selfTrade` | Chosen on each order, and both kinds exist. Fix the choice in `settings`, and have the session guarantee only that one. | The same, by a shared self-match id. Its default refuses the whole new order. |
| Busts | No message for them is documented: `reportsBusts` is false. | Only the gRPC trade capture has them. It would feed `corrections`. |
| `FeedSession` | Changes are differences, so keep the totals. A bid for NO at p is an offer of YES at 1 − p. Close on a gap in the sequence. | The book comes order by order, so sum it by price. |
| `terms` | The tick varies by price range. Whole cents are always valid. | The tick and least size come from the security list. |

Both venues can fill fractions of a contract, and the router counts whole ones. An adapter is safe only on markets that trade whole
contracts. The router hands a fence back, but draws no conclusion from it: "not found" frees size only under a declared `finality`.
