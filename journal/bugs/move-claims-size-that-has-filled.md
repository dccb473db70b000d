# A moving order keeps its whole claim after part of it has filled

**Fixed.** `./crossvenue sim scenarios/price-run.yaml --seed 52005` failed its audit at `d86e5b42`.

**How it showed.** A resting buy was coming back from a far venue, and claimed 312 on dogwood. But 209 of those had just filled where it rested, so it needed only 103.
It still claimed all 312 over 200 ms after that fill. A new order for 219 found nothing free on dogwood, and paid 0.55 cents a contract more on alder.

**Cause.** `ChildRecalls.tendMove` ended a move's claim if the order had filled completely, but never made it smaller. The claim lasts until the cancel is answered, or for two round trips and 100 ms at most.

**Fix.** Each decision cuts the claim to what the order could still send, and keeps the cheapest part. An amendment to a smaller size or a more timid limit had the same fault, and is covered too. `OlderOrdersFirstTest` has all three.
