# Routers kept the desk of a replica that had diverged

**Found by** a model-run tester of the operator's tools, who flipped a bit in a snapshot and made its checksum good.

**How it showed.** The replica was noticed and rebuilt. All three routers went on showing a position limit of 1,118,577 for 70,001, and the next edit saved it.

**Cause.** A router copies its desk from whichever replica speaks first, and afterwards compares only versions. A version names the revisions, and not the contents.

**Fix.** A replica that finds itself differing tells every router, and offers no desk until it has recovered. Each router then fetches the whole desk again, and shares none meanwhile.

**What stays.** The replicas are compared once a second, and an edit before that can still rest on the wrong copy. A router that has no link to that replica at the time is not told.

**Cost.** One whole desk for each router, after a divergence.

**Test.** `StateCheckTest.noRouterKeepsADeskThatCameFromAReplicaWhichDiffers`.
