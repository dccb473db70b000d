# The router's own cancel hid a person's at Kalshi

**Found by** a model-run tester of Kalshi, in 4 runs of 6 on a loaded machine.

**How it showed.** A person cancelled a child during a break of the session, and another venue then showed a good offer. Just after the logon, the router cancelled the child too, to take that offer. The end passed for its own, so the order bought at the other venue, with no alert.

**Cause.** The router holds back its cancel only once it has heard that a cause is awaited. The adapter says so only after it has read the child, the groups and the market. A cancel that is logged before then explains the child's end, even one that Kalshi dates seconds earlier.

**Fix.** [Only proof](../kalshi-cancels.md) lets a cancelled child's order go on. The router's cancel of a child that has ended gets 404, which proves nothing.

**Test.** `KalshiRacesTest.CancelByHandInABreak`, with a control. The offer comes during the break in one case, and just after a read has shown the cancel in the other.
