# A change of finality freed a child that was on its way

**Found by** model-run testers of the core and of the documents.

**How it showed.** A venue held a child for 8 s. An operator changed its `finality` from `deadline` to `none`, or from `none` to `ordered`. The next "not found" freed the size, and an order for 100 filled 200.

**Cause.** A child with a last time of entry was judged by that alone, and any other by today's finality alone.

**Fix.** An intent stores the finality under which it leaves. `VenueFinality` is the one judge, for open children and strays, and needs both that and today's to be met.
A child whose finality changes before it is written is abandoned.

A child from 0.3.0 stores none. It counts as `deadline` if it has one, and as `ordered` only if the desk's history never gave its venue anything else.
To count them all as `none` was simpler, but would have paused every order whose child was unsent at the upgrade.

**Cost.** After a change to `none`, or from `ordered` to `deadline`, a child that was already lost needs an operator.

**Test.** `FinalityChangeTest` tries all nine changes: under one leader and two, for a stray, and for an old child.
