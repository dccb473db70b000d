# A pull skipped a venue, or never reached its router

**Found by** a model-run tester of the operator's tools.

**How it showed.** `admin pull` said that no child was live while one rested on a venue that its router's file lacked. Behind a balancer it ignored `--url`, and failed.

**Cause.** A pull went by the file's venues, and the command always called the router's published address.

**Fix.** A pull reports each venue of the desk that the file lacks as a failure. Those names are kept on disk, since a router that starts with no majority has an old desk or none.
The command tries the given addresses first, and checks the id in each status. Its calls carry `Crossvenue-Router`, and another router answers 421, so a balancer cannot pass a pull, a vouch or a handover to the wrong one.

**Cost.** While a file lacks a venue, every pull from that router exits 1. A router cannot name a venue that was added while it was down or cut off, or one that was taken out of its file as it restarted with no majority.

**Test.** `PullTest.aVenueThatTheRoutersFileLacksIsReported`, `CommandOutcomeTest` and `RevokedKeyTest.aVouchForAnotherRouterIsNotTaken`.
