# Orders that outlast a venue's trouble

## The problem

While every venue was halted, a standing order tried each one three times a second. It used its 500 children in a minute
or two, and then stayed paused after the market had reopened. A remainder under a venue's least size did the same for ever.

## Options

| Option | Outcome |
|---|---|
| Back off on each venue, up to 4 s | Six venues make 180 children in two minutes. With 24 s for each, an order is up to 24 s late. |
| Let any order's accepted child wake the others | A reject that concerns one order, such as its size, would be retried at the rate of everyone else's successes. |
| Drop empty children from the order, so that it never runs out | A late report about a dropped child could not be checked, and the explanation would lose them. |
| **One try every 3.5 s for the whole order, its failing venues in turn** | Under 50 children in two minutes, and the first venue back is found within one round. |
| **Read the halt from the feed** | No children at all. Both real venues that we studied publish their state. |

The last two are built, because not every failure is announced. `VenueTroubleTest` runs both.

A failed child is excused by a command that raises the order's cap by one. Counting only some children in the ledger
would have been shorter, but old logs would then have replayed to other states: an order that was paused at its cap, and
resumed by an operator, would never have been paused.

An order still holds at most 5,000 children. So tries slow down by half a second each after the first hundred, and 4,500
of them last about two months.

## Terms

A reject says `invalid` and no more. The router guesses: a price finer than a cent first, and otherwise the size. A wrong
guess costs one listing some small children for ten minutes, and an alert tells an operator to set the real terms.
