# Two false alarms of the outside check

**Found by** a model-run checker, in [a run of "Ten"](late-reports-after-a-power-cut.md#the-runs-that-found-it). Its records were not kept, so both cases were rebuilt from the docs and the router's code.

**`CANCEL_HOLDS`** took an order that was `paused` with the reason `expiry` for one that still worked. An order keeps the reason that stopped it first, so one that expires and is then cancelled shows that while a venue is silent.
It now counts as stopped, if the order has an `expireAt` and that time had come.

**`OWN_SIZE`** allowed only children that a venue had read. A leader can die between saving a child and sending it. Its successor cannot tell that from a child that has just arrived, and a book counts it if its level can hold it, as the API's page says.
For a while the check excused one excess for each id that a venue was asked about and never read. A reviewer [showed that to be too wide](../changed-checks.md#an-unsent-child-that-excuses-any-level), and it was taken out again.
Meanwhile the check caught [a real fault](book-counted-an-unsaved-child.md) that looks alike, so the first alarm may have been true.

**Tests.** The clean record has the first case, and the old check fails it. Four more spoiled records show that each condition is needed.
