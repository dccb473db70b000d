# An operator's fill on a child that never arrived stood for good

**Found by** a model-run tester of the core.

**How it showed.** An operator booked 40 while the venue was away. The venue came back and proved that it never had the child, and the 40 stood.

**Cause.** A final "not found" only ended the chase.

**Fix.** It is now booked as the venue's word that the child ended with nothing, which busts the operator's fills as `unconfirmed`. That is not done for a child which the venue once acknowledged, since it may have forgotten it, nor when the chase merely lapses.

**Cost.** None.

**Test.** `ReportOrderTest`, under each finality and with the order archived.
