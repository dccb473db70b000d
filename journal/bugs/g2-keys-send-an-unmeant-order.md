# Keys sent an order that was not meant

**Found by** a model-run tester of the console.

**How it showed.** With 5000 in the ticket and the selected order just filled, Esc, A, Tab, 0.55, Enter bought 5,000. `/C13`, Enter, Backspace, 2, Enter traded C13.
An unlisted name traded the contract whose title held it. A doubled Enter in an amendment sent a ready ticket.

**Cause.** The keyboard listed the keys that are lost, and took every other to have worked, including each shortcut. Two earlier fixes had only lengthened that list.

**Fix.** The list is the other way round. A shortcut or a focused node's action returns whether it took effect, `native-keys.js` lists what the browser itself does, and any other key stops the keyboard.
So does a dialog whose action fails. Titles open nothing. Enter sends only a ticket that was entered on purpose, and not one that the focus drifted into by Tab or from a dialog.
The time in force is three radio buttons, since in a browser without `base-select` an open list takes keys unheard. That deleted the code which guessed at a list's type-ahead.

Found on the way: after an Enter that sent nothing, the next order's size lengthened the limit. And after searching for the open contract again, an arrow picked one row or the next, depending on the link's speed.

**Cost.** A slip, such as one Backspace too many or an Enter before the search is answered, closes the contract and clears the limit. A key that is held down may run on.

**Test.** `LostKeyTest` and the seeded `KeysWhileOrdersFillTest`. Comparing each order with what the ticket showed cannot find this bug, since the ticket always showed the wrong order too. So half of the seeds also keep a list of the orders that the typist meant.
Five tests in `WhatIsSeenIsSentTest` and one in `LaptopTest` went on typing after a key with no effect, and now start afresh.
