# The ticket dropped typed terms, or carried them into the next order

**Found by** a model-run tester, in Chromium.

**How it showed.** A stop, slices, a display size or post-only vanished when the time in force changed, and the order traded at once. A stop that had been sent stayed in the ticket, so the next order was a second stop. The send button named none of them.

**Cause.** The ticket hid and left out whatever the time in force did not allow, and a send cleared only the size and the limit.

**Fix.** A term that is set stays on show, and stops the order until it is cleared or allowed. A send clears the stop, the slices and the display size, and a refusal puts them back with the size. The button names them.

**Tests.** `WhatIsSeenIsSentTest.aTermThatTheTimeInForceDoesNotAllowStopsTheOrderUntilItIsCleared` and `aStopIsNamedOnTheButtonAndComesBackOnlyWithARefusal`.
