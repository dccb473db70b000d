# A leader that lost packets to the venues kept the lead

**Found by** dropping 5% of the packets between the leader and the venues and traders, on real processes. The p99 to done rose from 60 to 586 ms, and the lead stayed.

**Cause.** Routers compared their distance from the venues by each feed's freshest stamp, which loss does not change.

**Fix.** [What the leader's messages really wait for their replies](../quickest-leader.md#late-replies) is part of the same comparison.

**Test.** `QuickestLeaderTest.aLeaderWithSlowLinksHandsOverOnceAndSaysWhy`, with loss towards the venue alone. Without the fix the leader stays.

**A mistake in the fix.** If the last open child was settled while its venue had no session, the whole outage counted as a late reply. A venue that kept dropping sessions then moved the lead for nothing, which failed `LargeOrdersTest`. Such a silence no longer counts.
