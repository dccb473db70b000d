# A broker's ticket traded for another customer

**Found by** a model-run tester, in Chromium.

**How it showed.** A sale for `ann ` was booked to `ann`. Both names looked the same in every list, and the blotter showed no account.

**Cause.** The ticket trimmed the name, and a page folds white space.

**Fix.** The name is sent as typed. Wherever an account is shown, one with such spaces or with invisible marks is put in quotes, with those made visible. The blotter has a column for the account while any of its orders has one.

**Test.** `WhatIsSeenIsSentTest.anAccountIsSentAsTypedAndItsSpacesShow`.
