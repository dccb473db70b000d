# Size that came free went to the later of two waiting orders

**Found by** the audit, in campaign seed 10008257 at `eaf02589`.

**How it showed.** Two orders waited for a claim whose child had been lost. When the claim ran out, the later order took the size, and the older one paid more at once.

**Cause.** Each waiting order looked every 3 ms on a timer of its own, so chance decided which saw the size first.

**Fix.** They share one timer, and look in the order of their age.

**What stays.** An order that arrives, or hears from a venue, in the 3 ms before that look still sees the size first.

**Cost.** None measured apart.

**Test.** `SharedLevelTest.ofTwoOrdersThatWaitedTheOlderGetsIt`.
