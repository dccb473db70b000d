# Orders in dollars

## The problem

A broker's customer asks for "$20". The broker had to divide that by the limit, and the order then spent as little as $13.20.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The order's size while it works | It begins as what the amount buys at the limit, and grows with its children. The ledger checks each growth against the limits. | The most that the amount could ever buy. At a price of 0.0001 that is 200,000 contracts for $20, which would break every limit on position. |
| A child's worst cost | The tightest limit under which `WorstFill` admits it. Two tries nearly always find that. | The order's limit: at 0.99 and a market of 0.50, each round would spend half of what is left. A formula of its own, which would be a second account of fees' rounding. |
| Where that cost is kept | Nowhere. It is worked out again for the few children that are out. | In `Intent`, which every child would pay for |
| Planning | `Spending` finds a size, and the usual planner splits it. Each child is then paid for again, since a split can differ from the one that found the size. | A planner that knows of money, which would touch waits, colleagues and paying for speed |
| A bolder price on a far venue | Not for these orders | It would reserve money that the round could spend. |
| An amount that buys nothing | `cancelled`, with `amount-too-small` | `filled` with a size of 0, which a FIX engine would book as a trade |
| `reduceOnly` with an amount | 400 | A close has two bounds then, and no user asked for it. |

A leader's rules are at least as strict as the ledger's, and the search gives the exact least limit. So the leader's cost is never the lower one, and the ledger admits whatever the leader can afford.

## What it costs

A fee rounds up on each fill, so a child reserves more than it usually pays: 0.52 a contract at 0.50, where it pays 0.5175. An order of over about 200 contracts therefore needs a second round.

These are simulated runs of both nights with seed 730001, cut to 2,000 contracts and 16 s with the first rush. The simulator counts CPU as free, so they show only what the extra rounds cost.

| | `big-night` | `broker-night` |
|---|--:|--:|
| Time to done, p50 and p99, in ms | 17.5 and 72.8 | 19.1 and 76.1 |
| Children for each order | 1.415 | 1.493 |
| Refused | 0 | 0 |

In a second pair, with seed 730002 and little but a rush of 6,000 orders, that rush's p99 was 88.5 and 92.2 ms, and an order had 1.53 and 1.75 children.

Two short pairs ran on real processes, on 12 cores, with 3,000 contracts and no kill. All four audits were clean, and nothing was refused. The pairs disagree, so only the full scenario on quiet cores can show the aim of 1.25.

| Orders a second | p99 of `big-night`, in ms | Of `broker-night` | Ratio | Routers' CPU for each order, in ms |
|--:|--:|--:|--:|---|
| 1,218 | 508 | 658 | 1.30 | 5.8 and 6.0 |
| 839 | 160 | 117 | 0.73 | 7.7 and 6.9 |

The simulator's own second ledger compared all of a contract's customers after each entry, which made that run quadratic. It now compares that list with the whole state.

## Checks

The audit has `amount-exceeded`, and holds a filled order to a rest that cannot buy one contract at its limit. `BrokerChecksTest` shows that both can fail. A fifth of the campaign's seeds draw such orders.
Seeds 721001 to 721050 were clean, with 60% of `ioc` buys in dollars.
