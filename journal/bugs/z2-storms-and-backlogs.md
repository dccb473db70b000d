# Storms of moves, and a backlog that passed for a flood

**Found by** the project's own runs of [ten desks](../storms-of-moves.md), [TLS on two cores](storm-over-tls-on-two-cores.md) and [a power cut](../power-cut.md#a-long-backlog-is-still-cut), which show how each went.

| Cause | Fix | Test |
|---|---|---|
| A stream could take only an idle spare's place, and in an overload none is idle. Its trader then moved again. | It takes a spare that awaits a submit's answer. That answer says `Connection: close`. | `ConnectionRoomTest`, `SpareConnectionsTest` |
| One failed line moved all of a floor's traders. | It moves only its own. | `TradingFloorTest` |
| The load left a router for late probes, though it was streaming. | A router that streams is kept. | `TradingFloorTest` |
| The load queued copies of an order without a bound. | At most one waits for each router. | `TradingFloorTest` |
| Clients send one saved-up order for each answer. So the quicker a new leader was, the more its backlog looked like a flood. | A backlog that begins within 3 s of a leader's first order is not judged by its pace, while all of it would be taken in time. | `OrderQueueTest` |

**Cost.** A flood that meets a new leader is cut only once its queue is 2.5 s long, or has stood for 10 s. The load's traders are kinder than they were, though still harsher than [the manual asks](../../docs/api.md#repeating-under-load).

**A changed test.** `aNewLeaderKeepsNoStandingQueue` wanted a cut within 4 s, of the very traffic that the marked test wanted borne for 10. It now wants the cut after 10 s, and no order timed out.

**Not measured.** `ten-desks` and the power cut at the peak need more cores than were free, so neither was run again. New connections still have no slices.
