# Holds and claims in the audit's price check

## The problem
Three of 42 simulated seeds failed `price-passed-over`. An earlier order may hold size while it waits, and then not take it. No venue's record shows a hold, so the later order seemed to have passed that size over.
The check was also too loose in three ways, which [a review](changed-checks-of-0.5.0.md#the-price-check) had listed.

## The options
| Option | Outcome |
|---|---|
| Have the router record its holds | Not built. The audit would be taking the router's word. |
| Make later orders wait behind every hold | Not built. It is the convoy that [firm claims](firm-claims.md) remove. |
| **Work out from the records who had the right to hold** | An earlier order on the same side, whose limit and venues allow the price, may have held as much as it had yet to send anywhere. |

The earliest order on a side has no such excuse, so a router that hides a price from everyone still fails. An order that ends short has it only if its time was up.

## What became stricter
- Each dearer child is judged by the moment at which it left. A wait used to explain a round from before it began.
- A colleague's child at the best price excused the whole level. Venues now record the least that other firms had there and how much of it left, so size that was surely ahead counts.
- A colleague's child excused a price for 5 s after its end. That now holds only if a reply about it was withheld.

## The seeds
We ran the two seeds that still replay, on the parent of `20ba130e`, and gave the same records to both checks. Seed 8208 of `price-run` had failed on a build that was not kept.

| Run | Old check | New check |
|---|--:|---|
| `price-run` with 400 ms, seed 8303 | 1 | None. An earlier order held the size. |
| `sick-venue`, seed 8301 | 10 | The two of the order that lost its turn, which was a fault of the router's and is fixed. |

The first version left a third finding in seed 8301. That order's own share had waited for birch, which had fallen silent, and then did better on cedar.
A venue's record shows such a silence, so it now excuses a share that did as well afterwards.

Three more false alarms followed, and `PriceCheckTest` has each with its near miss.

| Seed | What the records showed |
|---|---|
| Campaign 30 | The earlier order's limit allowed the price only in small bites, whose fees round down. |
| Campaign 12 | A share waited for the feed to show a colleague's new child, and then did better. |
| `price-run` with 400 ms, 43002 | A resting order was coming back for the size, and had yet to hear that its child had filled on a far venue. |

## Narrowing the excuses
[A later review](changed-checks-of-0.5.0.md#the-excuses-that-were-added-after-761e8908) found three excuses wider than the router's rules, and one false alarm.

| Excuse | It was | It is |
|---|---|---|
| A hold | An earlier order's unsent size counted at every price that it could use. | It counts once. Cheaper size that stood free on another venue comes off it, if every holder could have used that. An order that was cancelled or out of time holds nothing. |
| A claim | It lasted for the feed's lag, 100 ms and two of the venue's longest round trips. | Once the records show eight recent trips, it lasts no longer than the router's own bound for their median. For trips of 2 ms, that is 42 ms beside the feed's lag. |
| A share that waited for a child that failed | The child could have been out for up to 5 s. | Its claim must still have stood when the dearer child left. No share waits for a claim that has lapsed. |
| A child with no end in the venue's record | Its claim was ignored, which failed `BaselineTest`'s seed 44 at `f0a55400`. | It counts like any other. Those records now pass, and those of the [dearer last fraction](bugs/fraction-raises-a-childs-price.md) in `KalshiRunTest` and `sick-venue` still fail. |

The first idea for claims was to cut the 100 ms to the router's margin of 10. That would have raised false alarms, since a router assumes a trip of 50 ms until it has timed a venue.
For holds, we also considered requiring that the holder later did at least as well as the price. But a still earlier order can displace a hold, and no record shows that either.

**Still wider than the rules.** A hold is excused even if the order in fact held size on a sick venue, or behind another venue's best price, since the records show neither.
While many orders wait for a sick venue, that can hide a fault that hits only later orders. A claim keeps the old length on a venue that is quiet, or whose settings have changed during the run.
