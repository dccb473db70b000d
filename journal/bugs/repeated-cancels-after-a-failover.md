# Repeated cancels took all of a slow venue's messages after a failover

**Found by** a model-run tester of prices. With 40 lost children on a `none` venue of 50 messages a second, 29 of 160 healthy orders went to a dearer venue after a failover.

**Cause.** [A cancel went with every query](cancel-overtakes-child.md) about such a child. An inherited child is not stuck at first, so its queries are urgent, and no share bounded them.

**Fix.** A cancel that goes with any other query than a stuck child's spends one of the stuck children's share, and is left out if none is left.

**Cost.** While that share is used up, a child that is not yet stuck gets no blind repeat of its cancel. It is still cancelled as soon as the venue shows it live.

**What it left.** In two runs of the tester's script, 6 and 7 of 160 still went to the dearer venue after the failover, and 21 in the part before it, where the one run that was read had an election.
That was [fixed later](lost-children-take-a-new-leaders-messages.md).

**Test.** `OneChildsTroubleTest.underANewLeaderTooRepeatedCancelsKeepToTheShareOfStuckChildren`.
