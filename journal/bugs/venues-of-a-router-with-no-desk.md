# A router with no desk went by its file's venues alone

**Found by** a model-run developer, writing the test that [the wait for every venue](../waiting-for-every-venue.md) lacked.

**How it showed.** The folders that `init` made were restored with a file that lacked a venue. The desk opened without that venue's list, and a forgotten order traded again.
A router on a folder with no `known-venues`, as 0.3.0 leaves it, started with no majority. Its pull reported no failure, and left out a venue that its file lacked.

**Fix.** A shard that is closed also waits for each venue that joins its desk meanwhile, as those of `first-desk` do. A router that has never heard the desk's venues pulls those of its file, and reports that there may be others, so the command exits 1.

**What failed.** At first only shard 0 waited, by reading `first-desk`. A model-run tester of that fix then mended the file, and the other shards opened a second before they had the venue's list.

**Cost.** Such a pull exits 1 even if the file is complete. Reading the desk from the old log instead would show only the venues as of its last snapshot.

**Tests.** `VenueMissingFromFileTest` and `PullTest.aRouterThatHasNeverHeardTheDesksVenuesPullsThoseOfItsFileAndDoesNotCallThatAll`.
