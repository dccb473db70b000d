# Stuck children used up a venue's queries

**Found by** a model-run tester, in the first pass.

**How it showed.** 35 children were lost on a `none` venue that takes 20 queries a second. It then took no child from anyone.

**Cause.** Each was asked about twice a second for ever, as urgent, and no child goes while urgent queries queue.

**Fix.** After a second, a child that can never be proved lost, or has been asked about eight times, joins a queue of its own. That gets a quarter of the queries at most, and holds no child back.
To make them sweeps was simpler, but new children take a busy venue's messages before sweeps do, and the stuck ones would never be asked about.

A lead of this kind was left as it is: one `halted` refusal keeps children from the whole venue for 250 ms. The adapters' interface defines that refusal as about the venue as a whole.

**Cost.** With many stuck children, each is asked about less often.

**Test.** `OneChildsTroubleTest.stuckChildrenLeaveTheirVenueOpenAndAreAllStillAskedAbout`.
