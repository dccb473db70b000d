# Bounding stepping aside

## The problem

With 100,000 orders resting, the simulated p99 to done was 1.3 to 1.4 times the bare peak's, although CPU is free there. One leg could
move 750 colleagues and then wait for the slowest of their cancels, and an order could do so again in each round. About 1,300 children
stepped aside each second, and each of their orders then looked every 3 ms to see whether it could return.

## Options

A prototype on 0.2.0, with one router and two seeds:

| | p99, ms | `fillShare` |
|---|--:|--:|
| 0.2.0 | 75, 71 | 0.850, 0.859 |
| At most 20 children for a leg | 61, 62 | 0.855, 0.844 |
| That, and an `ioc` order waits only in its first round | 55, 60 | 0.848, 0.838 |
| 10 children a second for each contract | 54, 53 | 0.817, 0.816 |
| Never | 51 | 0.798 |

A budget of 100 a second, and a query right behind each cancel, did no better than the third row.

A hard cap of 20 brings back an old wrong price: 21 one-lot orders would hide a venue from an order of any size. So each child
past the twentieth has a price instead.

These are means over seeds 71001 to 71006 of `standing-book`, and 71001 to 71008 of `desk-peak`. The runs had one router, 5 s of
warm-up, 33 s timed and no readers. They had 10,000 book updates a second, because a run at the full rate took a quarter of an hour.

| | p99, ms | `fillShare` | `surplusCents` | `restingFillShare` |
|---|--:|--:|--:|--:|
| `standing-book`, 0.2.0 | 65.2 | 0.855 | 2.234 | 0.816 |
| $2 a child, and waits only in the first round | 56.0 | 0.840 | 2.206 | 0.819 |
| **$1 a child, and one later wait if nothing else is on offer** | 56.7 | 0.845 | 2.229 | 0.813 |
| `desk-peak`, 0.2.0 | 51.8 | 0.883 | 2.343 | 0.830 |
| With the rules for [keeping a place](keeping-place.md) alone | 51.8 | 0.888 | 2.356 | 0.833 |
| $2, first round | 51.0 | 0.887 | 2.363 | 0.830 |
| **$1, one later wait** | 51.4 | 0.884 | 2.352 | 0.829 |

The standard errors are about 0.005 for `fillShare`, 0.02 for surplus and 0.009 for resting fills. The stricter rule gave up 1.7% of
fill, too near the 2% that we allow. The chosen one gives up 1.1%, and costs under a millisecond. The rules for keeping a place had
seemed to lower the peak's fills, and on these seeds they do not.

The rule had been chosen on those seeds, so it was checked on 93101 to 93108, with the same settings:

| | p99, ms | `fillShare` | `surplusCents` | `restingFillShare` |
|---|--:|--:|--:|--:|
| 0.2.0 | 68.4 | 0.853 | 2.203 | 0.831 |
| The chosen rule | 58.3 | 0.838 | 2.181 | 0.826 |
| The change, with its standard error | -14% | -1.7 ± 0.4% | -1.0 ± 0.4% | -0.6 ± 0.5% |

That is within the 2%, by less than one standard error.

A displaced order now sleeps until a taker on its venue has passed, or for its 250 ms. An order that rests behind the desk's other
side sleeps until that side has moved, with one timer for each side of a contract.
