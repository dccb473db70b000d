# A moving order keeps its whole claim after part of it has filled

**Open.** `./crossvenue sim scenarios/price-run.yaml --seed 52005` fails its audit at `d86e5b42`.

**How it showed.** A resting buy was coming back from a far venue, and claimed 312 on dogwood. But 209 of those had just filled where it rested, so it needed only 103.
It still claimed all 312 over 200 ms after that fill. A new order for 219 found nothing free on dogwood, and paid 0.55 cents a contract more on alder.

**Cause.** `ChildRecalls.tendMove` ends a move's claim if the order has filled completely, but never makes it smaller. The claim lasts until the cancel is answered, or for two round trips and 100 ms at most.

**A possible fix,** not tried: cut the claim to the order's unfilled size after each fill.
