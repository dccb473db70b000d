# One surviving disk could not restore a cluster that had retired a first router

**Found by** a model-run tester of the operator's tools. Of four routers, one was retired and two lost their disks. Those two waited for the cluster's identity for ever, and their status said to start the retired one.

**Cause.** An empty disk takes the identity from a single router only if every other has said that it is empty too. It did not know which were retired. [The earlier fix](a14-emptied-router-in-a-shrunk-cluster.md) needed two tellers.

**Fix.** A router that tells the identity also says who is retired, and those are neither waited for nor named. One that does answer, with another identity, still counts against it.

**Cost.** None.

**Test.** `MoveTest.oneSurvivorRestoresAClusterThatHasRetiredAllButThreeOfItsFirstRouters`.
