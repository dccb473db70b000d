# The preview said that an order would rest when it could not

**Found by** a model-run tester of the clients.

**How it showed.** With every order port down, or a size under every venue's least, it still said "would rest on a venue". With feeds frozen it blamed a halt.

**Cause.** It read only a listing's state, its halt and the kill switches.

**Fix.** It also reads the least size, and `loggedOn`, which a book's listings now have.

**Cost.** None.

**Test.** `WhatStandsTest.norIsOneThatIsTooSmallOrWhoseVenueIsOutOfContact`.
