# Three ways in which a dismissal was untrue

They were found by holding [the design](../dismissing-repeats.md) against each thing that the manual says of a 410 and of OrdStatus 8. None was in a release.

| What was said | How it was untrue | The fix |
|---|---|---|
| Over FIX: no order has this ClOrdID, and nothing sent earlier can give an order that one. | A dismissal looked only for a submit with the id. A cancel could have it, and a replacement from an earlier connection could still arrive with it. | A dismissed FIX order is ruled out like any other that is in doubt, before it is rejected. `CancelsNameTest` has both cases. |
| A 410 stays final under any clocks. | Dismissed ids were dropped by the wall clock, so a majority of fast clocks freed them for good. | They age by the time that leaders have run, as orders do. See `FloodTest`. |
| No attempt entered the order, and none will. | Without an `enterBy`, nothing tells a repeat from a new order once the first has been removed. | The answer has its own code, `dismissed`, and speaks only of the time for which orders are kept. |
