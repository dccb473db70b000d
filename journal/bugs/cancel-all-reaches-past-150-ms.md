# A held-up cancel-all reached past its 150 ms

**Found by** model-run testers of 0.7.0, on real processes.

**How it showed.** A cancel-all ended orders that were decided up to 156 ms after it. Over FIX, one refused an order from 215 ms after it.

**Cause.** One margin of 150 ms had two jobs. It had to cover the routers' clocks, so that no earlier order survives a confirmed cancel, and it was also the promised reach. So any error of a date broke the promise. Over FIX, a cancel that seemed under 50 ms old was dated by its arrival, and that error came on top.

**Fix.** There are two margins. A cancel ends orders up to 100 ms after the earliest time at which it may have been sent. If it leaves one that is dated up to 150 ms after the latest, it answers `held-up`. That leaves 50 ms for errors, and both promises hold without any date being exact.
Over FIX, the earliest time is now [a bound, and no estimate](../fix-clock-by-round-trips.md). A cancel that states its decision has no error of its own, and keeps the whole 150 ms.

**Why 100 ms.** At 140 ms only the kernel's tick is covered, and not a difference between two routers' readings of the cluster's clock. At 75 ms, an engine with a round trip of 80 ms would leave orders in doubt with a prompt cancel.

**Cost.** A cancel-all with no `Crossvenue-Decided` that takes over 100 ms to be saved gets 503 if its trader went on ordering meanwhile.

**What is left.** A cancel whose date stays wide still keeps out an order that arrives after it and may be earlier. That is a refusal in doubt, and ends nothing.

**Tests.** `MassCancelOrderTest.itSparesThemAlsoWhenTheKernelDatesItOneTickLate`, and `SlowLinkTest.aMassCancelSparesAnOrderFrom151MsLater`.
