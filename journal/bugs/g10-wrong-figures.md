# The console showed figures that no longer stood

**Found by** a model-run tester of the console.

| How it showed | Cause | Fix |
|---|---|---|
| An order's panel stayed Working | Its last redraw was dropped while the mouse was down | [No panel is frozen](g4-rows-move-under-the-pointer.md) |
| A notice showed the last of several busts | It read only the last correction | It adds up all that have not been dismissed |
| A paused order hid its amendment | The reason for the pause took its place | Both are shown |
| "Saved" ignored busts | `Order.savingMicros` summed the first fills | It sums those that stand |

**Cost.** An explanation's `saving` can change after the order has ended.

**Test.** `WhatStandsTest`.
