# Orders ended late under four handovers a second

**Found by** handing over every 250 ms on real processes, beside 3,000 resting orders. One order's end was told 24 s late. The same load in the simulator gave one that was 4.3 s late.

**Cause.** A resting child had filled, and its report was lost with the old leader's session. After a logon, the venue's list stands in for a query about each resting child, and only those that it lacks are asked about, once it has ended.
The list has the open children first, and then all that have ended since the last whole list. No term lived to read a whole one, so that part only grew.
The venue's record showed each leader read nine pages and the next begin again, although the open children were on the first two or three.

**Fix.** Once a list has passed its open children, those that are still unconfirmed are asked about at once, if a twentieth of a second's queries covers them. That also spares an ordinary takeover the pages of ended children.
More than that still wait for the list, since it settles them with far fewer messages.

**Test.** `AfterLogonTest.aFewThatAreMissingFromTheOpenChildrenAreAskedAboutBeforeTheListEnds`. The simulated run now passes its audit, and so did one on real processes with 120 handovers in 30 s.
