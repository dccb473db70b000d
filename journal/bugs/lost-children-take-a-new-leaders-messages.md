# Lost children took a new leader's first messages

**Found by** a model-run tester of prices, as what [an earlier fix](repeated-cancels-after-a-failover.md) had left. With 40 lost children on a `none` venue of 50 messages a second, orders went to a dearer venue for 2 s after a failover.

**Cause.** Only the old leader knew that the venue had denied them. The new one took each for a child in flight, whose cancel and queries go ahead of new children. Any logon also cancelled them all at once.

**Fix.** The leader logs `MarkAbsent` once for such a child. It sets the pending child's count of queries, which no earlier log does, so no stored form changes. An absent child is stuck from the start of a term, and after a logon its cancel goes with its query.
It is cancelled at once if the venue tells of it. The stuck children's share now starts empty, and the query that can show a child to be absent no longer waits in it.

To go by a child's age needs no command, and was rejected: after an outage, live children are old too, and their cancels would have waited.

**Cost.** If an absent child arrives while no leader is logged on, its cancel waits its turn: up to 3.3 s in that example, as when its acknowledgement is lost.

**Tests.** `OneChildsTroubleTest.lostChildrenLeaveHalfOfANewLeadersFirstMessagesToOthers`, and the three after it.
