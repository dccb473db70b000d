# One trader's lapsing leases held up everybody's cancels

**Found by** a model-run tester of limits.

**How it showed.** Beside a trader with 99,000 orders who let 100 leases lapse a second, a dead bot's quotes still worked 25 s after its own lapse.

**Cause.** Each lapse began a sweep over all its trader's orders, and sweeps share one pace.

**Fix.** A trader's open orders are indexed by lease, from the first lapse on. A lapse visits only its own, and begins no sweep if it has none.

**Cost.** That index, for traders whose leases have lapsed.

**Test.** `KillSweepsTest.aLapseVisitsOnlyTheOrdersOfItsLease`.
