# Five routers got three replicas, so two crashes stopped a shard

**Found by** model-run testers of the docs and of a record under faults. The manual promised to survive "whichever minority of routers".

**Cause.** `replicas` was 3 by default, however many routers there were.

**Fix.** It is 5 for a new cluster of five or more, and the manual says "replicas". An existing cluster has the same file and three replicas, so a router takes the number from its `identity`.
On an empty folder it asks its peers, which name their shape when they refuse a hello. Having `init` write the number into the file was passed over, since copies of the file may already be on the machines.

**Cost.** Such a cluster stores each order five times. A replacement whose file has no `replicas` opens no port until one peer has answered, and only its log says so.

**Tests.** `RouterConfigTest.fiveRoutersGetFiveReplicasUnlessTheirClusterWasMadeWithThree` and `ReplacementTest.anEmptyFolderLearnsTheNumberOfReplicasOnceAPeerRuns`.
