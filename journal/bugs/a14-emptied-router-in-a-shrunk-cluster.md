# An emptied router waited for retired ones for ever

**Found by** a model-run tester of a first pass, in a cluster that had shrunk from six routers to three.

**Cause.** An empty disk took the cluster's identity only from half of the first routers, and it cannot know that some are retired until it has the identity.

**Fix.** A majority of a shard's replicas, and at least two, is enough too.

**Test.** `MoveTest.anEmptiedRouterJoinsWhenOnlyTheShardsOtherReplicasAreLeftOfSix`.
