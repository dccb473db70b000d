# A restore of `init`'s folders could miss an added shard

**How it showed.** All routers started again on the folders that `init` made, after an added shard had traded. If shard 0 had no child at a venue, the added shard stayed forgotten there. Its children stayed live, and a repeat traded again once the contract was listed on another shard.

**Cause.** That looks like a first start, and a first start was spared the [search for forgotten shards](../shards.md#a-restore-that-forgets) because it was slow. With it, `KalshiOldChildrenTest`'s first order was refused.

A second hole lay behind it. A front asked no other shard about a contract that is placed by its hash, since that "was never anywhere else". But a retired contract's name can be used again on another shard, and folders that are old enough bring back the first contract of that name. An edit of the cluster's file cannot do this, because `init` stores the first desk in the folders.

**Fix.** Every start with no witness searches before anything trades, and the search is now quick. Until it ends, a request for an unknown order gets 503, as during the rest of the wait.
If any shard finds a loss, and the restored log is new or older than `retentionDays`, the desk records `DoubtHashes` before another shard reopens. From then on a front treats every contract as one that names its shard.

**Tests.** In `AddedShardTest`: `andSoItDoesIfShard0NeverTraded`, `aContractThatTheRestoredFoldersPlaceByItsHashLetsNoRepeatTrade`, `noReadCallsAForgottenOrderUnknownWhileItsShardIsSought`, `aVenueWithOneSessionToSpareIsAskedAboutEachShardInTurn` and `atKalshiShard0sOwnListFindsAForgottenShard`.

**A hole in the search,** found by a model-run tester. A venue with one session to spare is asked in rounds 100 ms apart. If it was slow to free the last round's session, it refused the whole next round, which ended the search with shards unasked.
A round of refusals now ends it only if the round before had no session either, so such a venue has over a second. `aVenueThatIsSlowToFreeTheSearchsOwnSessionHidesNoShard` fails without that. A venue that took longer still ended the search, [until later](refused-search-forgets-a-shard.md).
