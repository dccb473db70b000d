# The desk's own orders in the book

## The problem

The first release kept each child short of the desk's own resting orders on its venue, and knew nothing more. Two wrong
prices followed. One resting lot hid every level behind it: a buy of 5,000 that should have cost $2,750 cost 15.7% more.
And two traders' orders could cross on different venues, where any outsider could take the difference.

## Options for a hidden venue

| Option | For | Against |
|---|---|---|
| Cross the two traders in house | No messages, no fees | A fill that no venue confirmed breaks promise 4, and is a regulated act. |
| Send the cancel and the taker together, on an `ordered` venue | Saves a round trip of 2 to 8 ms | If the cancel is refused, only the venue's self-trade prevention stands between the desk and a wash trade. Not built. |
| Always step aside | Simple | A taker of 10 would cost a resting 10,000 its place, and small orders would pay a round trip for a fraction of a cent. |
| **Step aside when the size behind is worth more** | Large gains are taken, and small ones leave the queue alone | Three constants to set |

The gain is the difference between two splits, with and without the size behind. Surplus alone was not enough: at a limit
equal to the price the surplus is nothing, and the order went unfilled. So a contract that would otherwise not fill counts
half a cent, and the cost of the two messages is waived for it.

The resting order must not come back in front of the taker before that has passed. A waiting leg therefore stands in the
desk's own book as if it were already a child, which is the rule that already kept new resting children clear of takers.

## Options for crossing orders

The later order could be refused, held at no venue, or rested short. Refusing surprises a trader who cannot see a
colleague's order. Holding gives up a place in the queue and shows nothing to the market. It rests short, and goes on taking.

A child that left its venue gave up its price for a moment, and the other side could then move through it, so that the two
swapped places. The price now stays reserved for 2 s after any withdrawal, and a child that was held back moves only after
half a second.

## Figures

Simulated `desk-peak` with one router, 40 s, seeds 100 to 107, means. The newer code also commits each cancel first.

| | p99, ms | `fillShare` | `orderFillShare` | `surplusCents` | `restingFillShare` | children a parent |
|---|--:|--:|--:|--:|--:|--:|
| `ba989ec` | 51.4 | 0.8865 | 0.9610 | 2.3443 | 0.8341 | 1.83 |
| Stepping aside, never crossed | 52.2 | 0.8930 | 0.9637 | 2.3532 | 0.8374 | 1.92 |

We expected `restingFillShare` to fall, since orders now rest short. It did not: they still take.
