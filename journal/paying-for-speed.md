# Paying for speed

## The problem
By default an order waits for a sick venue that has the best price, for seconds. A trader needs a way to say what that time is worth.

## The options
| Option | Outcome |
|---|---|
| A budget for the whole order | Not built. One contract could then cost far more than the trader's figure, and the audit could not check a fill by itself. |
| Always the quickest venue within the price | Not built. With a price of 1, an order would pay up to its limit to save two milliseconds. |
| **Replace each awaited contract by one that costs at most that much more** | A venue counts as slow only from 25 ms beyond twice the quickest one's round trip. |

On `sick-venue` with a price of 1, that gave a simulated p99 of 300 to 345 ms on four seeds. Part of the tail was then the wait for refills.
The price now also comes off what a refill is worth. On five other seeds that gave 250 ms, and 297 at worst, for about 3.5 points of `fillShare`.

An answer that was held up from before a stall used to end the venue's silence. It no longer does, if a newer query has been answered. That change was not measured by itself.

## On real processes
A venue that was 400 ms away had the best price, by 5.4825 cents a contract. Over HTTP and FIX, before and after a leader's kill, an order with 0.0548 waited for it, and one with 0.0549 did not.

Two cases still wait, since the router cannot yet know. A new leader's first order went to the slow venue in both runs, and took 0.87 s. And orders in the first 170 ms of a stall went to the stalled venue, and waited it out.
