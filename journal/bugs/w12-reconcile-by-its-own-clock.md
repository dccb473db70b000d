# `reconcile` ended its span by its own machine's clock

**Found by** a model-run tester of the operator's tools.

**How it showed.** On a machine that was five minutes slow, it exited 0 despite a missing fill of a minute ago.

**Cause.** The default of `--to` came from `Instant.now()`.

**Fix.** It comes from the routers' clock.

**Cost.** None.

**Test.** `ReconcileTest.theSpanEndsByTheRoutersClock`.
