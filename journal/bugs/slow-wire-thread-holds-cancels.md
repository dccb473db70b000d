# A slow wire thread held cancels, and new orders did not give way

**Found by** a model-run review of the design, and then shown in the simulator.

**How it showed.** A wire thread that kept computing, and answered within each second, kept its leader. A cancel waited for it for up to a second, while new orders were taken at full pace. The audit could not see a fill that followed, since it excused the whole of any stall of that thread.

**Causes.** [Only a blocked thread](../stalled-or-starved-leader.md#a-blocked-wire-thread) was judged quickly. The order queue saw only news that the thread had already decoded.

**Fix.**

- A leader hands over once a cancel has waited for that thread as long as a blocked thread is borne, and a peer is sound. A thread that has written 1,000 cancels meanwhile is exempt, or a large cancel-all would depose leader after leader.
- The thread's unread reports count as a backlog of reports, like the shard's own.
- While it is 100 ms behind, new orders enter eight at a time, with a pause of a tenth of that lag. Shorter slices alone slow nothing if the shard's thread has time to spare.
- For a fill after expiry, the audit excuses the first 1.3 s of a stall if a peer could take over. Otherwise it excuses the 3 s that any fault gets, a blocked shard thread too. My first bound was 600 ms, which campaign seed 458 broke: its leader had only just started, and a cold leader is borne with for longer, whichever thread is blocked.

Handing over for any slow answer of the thread, with no cancel waiting, was not built. A cold or busy successor would be as slow.

**What is left.** A cancel that comes through another router's front crosses this thread on its way in too. The shard cannot see it there, so a computing thread may hold it for up to a second first.

**Cost.** One counter for each cancel. No slow wire thread was staged on real processes.

**Tests.** `StalledWireTest.aCancelDoesNotWaitForAWireThreadThatIsSlowButNeverSilentForASecond` and `newOrdersGiveWayToASlowWireThread`, three tests in `RelayedOrdersTest`, and two rows of `ExpiryCheckTest`.
