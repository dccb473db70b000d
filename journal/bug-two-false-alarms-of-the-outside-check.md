# Two false alarms of the outside check

**Found by** a model-run checker, in [a run of "Ten"](bug-late-reports-after-a-power-cut.md#the-runs-that-found-it). Its records were not kept, so both cases were rebuilt from the docs and the router's code.

**`CANCEL_HOLDS`** took an order that was `paused` with the reason `expiry` for one that still worked. An order keeps the reason that stopped it first, so one that expires and is then cancelled shows that while a venue is silent.
It now counts as stopped, if the order has an `expireAt` and that time had come.

**`OWN_SIZE`** allowed only children that a venue had read. A leader can die between saving a child and sending it. Its successor cannot tell that from a child that has just arrived, and a book counts it if its level can hold it, as the API's page says.
The check now knows such a child by a query of an id that the venue never read. It explains an excess only at that venue, within 5 s of its queries, and on the contract and side of its order's other children.
No record has its price or size, so it may explain any one of each, and no second.
The mended check then caught [a real fault](bug-book-counted-an-unsaved-child.md) that looks alike, so the first alarm may have been true.

**Tests.** The clean record has both cases, and the old checks fail it. Thirteen more spoiled records show that each condition is needed.
