# An arrow key picked a row that had just moved there

**Found by** a model-run tester of the console's fixes.

**How it showed.** The trader's script entered an order, whose row arrived on top just before Down and Delete. They cancelled it, and the order that was meant worked on.

**Cause.** A list's keys stepped through its newest rows. Only the pointer had a guard.

**Fix.** `LongList` keeps what it held in the last 0.6 s. A key picks a row only if it would have picked the same one in each of those, and otherwise stops the keyboard.
So rows that arrive elsewhere do not hinder a step from the selected one. A change of filter or search is the person's own, and starts afresh.

**Cost.** While orders arrive less than 0.6 s apart, Home and a first Down are refused. To pick an order then, filter them, or scroll down and click.

**Tests.** In `MovedTargetTest`: `noKeyPicksAnOrderThatHasJustArrivedOnTop` and `anArrowIsRefusedOnlyIfTheNextRowHasJustChanged`.
Two tests in `WhatIsSeenIsSentTest` pressed Down as soon as the rows appeared, and now wait until they have stood still.
