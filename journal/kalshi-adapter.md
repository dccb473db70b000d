# The Kalshi adapter

## The problem

No real venue could be connected. Kalshi came first because it needs no volume tier and has the most published material. Nothing here was run against Kalshi.
The sources were a mirror of its documentation (`justrhoto/kalshi-docs`) and its OpenAPI 3.43.0 and AsyncAPI files as copied in `TexasCoding/kalshi-python-sdk`.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| HTTP client | The JDK's, Vert.x, or Netty as a codec over the lent network | The codec. Nothing retries, the router can reset the sockets, and the seeded simulator runs the real adapter. The others were not tried. |
| Keeping shards apart | A subaccount each, reading the shard from the child's id, or a prefix on the client id | The prefix. Subaccounts are funded apart, and an adapter should not parse ids. It limits `logonName` to 26 characters. |
| Finality | A fence and then a read that seems newer, or none | None. Kalshi calls its store's time approximate, so freeing size on it would be a guess. |
| Fences | A group for each child, one for the session, or shared by a few | Takers share one for each exchange shard, and 20 resting children share one. A group for each child would triple the writes, and one for all would cancel the whole book for one lost child. |
| A cancel with no reason | Take it for the desk's, take it for the venue's, or end the order | At first it only ended the order, which hid a pull. See [the second look](#a-second-look). |
| The feed's heartbeat | Kalshi's ping, or a command | `list_subscriptions` every 200 ms. The ping comes after 10 s and has no time. |
| Text cursors for corrections | A second command beside the one with a number, or one type that reads both | One type. The cursor is in the log, so a stored number is read as its digits, and 0 as the start. Plain coercion to text was not enough, since "0" may be a real cursor. |

## What the simulator found

The first 20 campaign seeds with two of four venues speaking the protocol had 13 failures.

- **A fee that the desk was not told of broke limits.** The first adapter read no fees. It now reads each event's and series' multiplier, which also ranks a cheaper series rightly.
  The campaign's own fee for a listing is rounded to a cent, which Kalshi's protocol cannot state, so it is not drawn for such a venue.
- **One lost read hid a venue's books for 5 s,** because markets were read one request at a time. A read is now repeated after 300 ms.
- **The audit could not see that an order was held for an operator.** It looks for a query about the child in the venue's record, and a search by ticker names no child. A search now carries the child's id in a header.
- **Kalshi does not list a rejected order.** That was a wrong guess: a reject whose answer is lost is as unknowable as a lost order. The audit now knows that of such a venue.

## Held against what others wrote

None of this material is in the project. Everything ran on loopback, with the SDK's base URL overridden and its sockets confined to that address.

| Check | Result |
|---|---|
| The official `kalshi-typescript` 3.30.0, with an RSA key, on the simulated venue | It listed markets, bought 2.37 of 10.50, cancelled the rest, read the order, its fill and the balance, and had an order refused by a triggered group. It has no WebSocket. |
| Every message of that run, and of one run of the adapter, against the OpenAPI and AsyncAPI schemas | All 312 were valid, over 14 endpoints and 7 kinds of frame. 212 of them were commands and their answers. Deleting a group was not among them. |
| Recorded frames from `dilettante-trading/polyoxide` (45) and `josephsapinoso/kalshi-cockpit` (269), replayed to the feed | Its 13 books and 1,124 levels equalled a separate sum of the frames. |
| That first project's Ed25519 vector | The same signature |
| Kalshi's worked example of rounding | $0.005, as published. `CashRoundingTest` keeps it. |
| 33 real fills from the second project | The simulated venue's rule gives 32 fees exactly: 22 at a rate of 0.07, and 10 at 0.035. The router's, which ignores the side, is higher on two of those. The other fill was charged $0.0001 more than the rule gives, which is not explained. |

The recordings also showed a mistake. A real 429 has the body `{"error": "too many requests"}`, with no code, although the documentation gives it one. The adapter took any error without a code for a proxy's, so each such refusal would have needed an operator.

None of this tests how Kalshi orders a fence against a late order, or how far its reads lag. Kalshi's refund of accumulated rounding is not simulated, and can only lower a fee.

## On real processes

`failover` (seed 460201) and `chaos` (seed 460202) passed the audit with alder and cedar speaking the protocol, each limited to 120 messages a second. The runs had 40 orders a second, 200 contracts and 3,000 book updates a second, all on two cores.
They left 3 of 2,390 and 13 of 6,554 orders paused for an operator.

Those two runs came before fees and balances were read. `failover` passed again after that, with TLS and two shards (seed 460203).
The account's stream shows every order to every connection, so a deposed leader that woke from its pause logged 53 warnings about its successor's children. It could commit nothing.

Both scenarios passed again at `9e16716b`, in one run each on two cores. Neither venue refused a message for its rate.

```sh
./crossvenue run scenarios/chaos.yaml --seed 465102 --out chaos --set traders=20 --set contracts=200 \
  --set orders.perSec=40 --set market.updatesPerSec=3000 \
  --set venues.alder.protocol=kalshi --set venues.alder.messagesPerSec=120 \
  --set venues.cedar.protocol=kalshi --set venues.cedar.messagesPerSec=120
```

| Scenario | Seed | Orders | Left for an operator | Longest time with no acknowledgement |
|---|--:|--:|--:|---|
| `failover` | 465101 | 2,299 | 6 | 0.3 s |
| `chaos` | 465102 | 6,526 | 2 | 15.1 s, when all three routers were killed and restarted |

## A second look

| Fault | Options | Chosen, and what went wrong |
|---|---|---|
| A child could leave before its market's fee was read | Assume a high fee, or show no book until then | No book. The last reading outlasts a connection for five minutes. The first version judged its age by one host's monotonic clock, and the simulator's routers share an adapter, so 2 of 18 seeds lost a book. That sharing also means that no campaign has a restarted router with no fees. |
| A leader beyond a partition traded on after a pull | Have the pull leave a mark at the venue, or treat an unexplained cancel as any that the log lacks | The second, since a mark can fail to be made and must be removed. To keep false stops rare, the adapter first reads the groups and the market. A cancel by hand while a router is down does stop the desk. |
| Dead leaders' groups stayed | Learn them from children, or mark each by its limit on volume | The mark, since no child names a group that was never used. Three failovers with 50 resting children had left 18 groups, and now leave the 7 in use. |
| Seed 46400003 passed better prices over | | The protocol states no least size, and the router blamed a refused child's sub-cent price. It no longer blames a tick that the venue has published. |

The adapter takes `is_auto_cancel_enabled` to mean that a group has been triggered, and needs the list of groups to give `contracts_limit_fp`, which the schema makes optional. Only the real venue can confirm either.

With one venue, a standing book and two kills, a pause and a cut, the audit passed in the simulator at 10 and 30 orders a second (600 standing, seeds 460301 and 460302).
It also passed on real processes from the release archive at 20 a second (400 standing, seed 460311). The runs left 1, 1 and 2 orders for an operator.
