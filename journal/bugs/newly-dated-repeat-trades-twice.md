# A repeat with a new date traded twice

**Found by** a model-run review of the known issues, and then shown on real processes.

**How it showed.** A restore forgot an order that had filled at a venue, which was then away and waived. A client that dates each attempt repeated the order, and it filled again elsewhere. The same held for the oldest of over 250,000 forgotten orders.

**Cause.** `TimingHeaders` took a missing `Crossvenue-May-Repeat` for "new".

**Fix.** A missing header means "may be a repeat". The command line, the console and the Python client send `false` with an id that they have just made. See [Unknown means lost](../unknown-means-lost.md).

**Cost.** Other clients must send the header to trade while orders may be unnamed.

**Tests.** `TimingHeadersTest.aDateAloneDoesNotMakeASubmitNew` and `LostHistoryTest.noRepeatOfAnyOfThemTradesAgainThoughItHasANewDate`. `CommandOutcomeTest`, the console's `HeldChangeTest` and `test_ids.py` hold the clients to it.
