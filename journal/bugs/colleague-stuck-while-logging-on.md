# Behind a colleague, an order waited only a second for a dropped session

**Found by** a model-run tester of the clients, on real processes.

**How it showed.** The cheapest venue's session dropped for 1.1 s, with one contract of a colleague's in front of its offer. The order paid $714.60 elsewhere. With no colleague it waited, and paid $537.48.

**Cause.** Every child counts as unanswered from the moment that its session drops. After a second the colleague's seemed stuck, and a stuck child is not asked to step aside.

**Fix.** For stepping aside, a child is stuck only once the present session has been up for that long too.

**Cost.** In a session's first second, a taker may wait for the cancel of a child that really is stuck, within the usual bound on that wait.

**Test.** `SickVenueTest.soIsItsSizeBehindAColleague`.
