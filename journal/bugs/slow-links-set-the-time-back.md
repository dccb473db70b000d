# Slow links set the cluster's time back

**Found by** a model-run reviewer of the audit, in the simulator.

**How it showed.** With every clock right and 200 ms on each link between routers, an order entered 100 ms after its `enterBy`. Expiries were as late.

**Cause.** A router sent its clock unasked, so a reading that was old looked like a clock that was slow. Two such readings outvoted the right one.

**Fix.** A router asks for each reading, so the other's clock is known to lie between two bounds, a round trip apart. If the agreed time lies between them, it stands. If it is above them by up to 100 ms, the upper bound counts, and otherwise the lower.
A process that has seen no agreement presumes its own clock. The wait of 300 ms before following the others back covered the same fault for a moment only, and is deleted.

**Options.** Taking the middle of the round trip errs ahead when only the question is held up, and a time that is ahead can drop a fee too soon. Presuming the router's own clock always would let one fast clock move the time while links are slow.

**What failed.** At first any time above the upper bound fell to the lower. A model-run tester of this fix slowed only the answers and corrected every clock by 2 ms, and the time fell by 200 ms.

**Cost.** Twice as many messages about clocks, ten a second on each link. A first reading takes a round trip.

**What stays.** While links are slow, a step of the others' clocks can leave the time wrong by up to the round trip.

**Tests.** `SlowLinksTest`, and `StaleReadingsTest`.
