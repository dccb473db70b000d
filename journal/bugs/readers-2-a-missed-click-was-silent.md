# A click that missed was silent, and the next keys acted on the old state

**Found by** a model-run tester of the console's fixes.

**How it showed.** A banner moved *Sell* from under the pointer, and the order that was typed next bought 5,000. A row moved up just before its click, and Delete cancelled the order that had been selected before.

**Cause.** The guard checked only a press that landed on a row or a button, and only a button's release.

**Fix.** Every press is checked by [the same rule](readers-1-a-click-on-options-sent-the-order.md), wherever it lands, and so is the release of any control. A miss says so, stops the keyboard, closes the contract and clears the selection.

**Cost.** A click on empty space that a control has just left closes the contract, even if it was meant for nothing.

**Tests.** In `MovedTargetTest`: `aClickThatMissesSellDoesNotLeaveABuyToBeSent`, `aClickThatMissesItsRowDoesNotLeaveAnotherToBeCancelled` and `sellThatMovesAwayBetweenThePressAndTheReleaseStopsTheKeyboard`.
