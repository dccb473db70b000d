# Added routers with 256 placements took the shard from restored ones

**Found by** a model-run developer, while mending [the same hole on the restored side](two-histories-meet-too-late.md).

**How it showed.** Restored routers took orders while the added ones were stopped. Those then went on alone, and decided 256 placements. When the sides met, the restored routers gave up their replicas with no vouch.

**Cause.** A placement kept its last 256 versions. All of the restored side's were older, so it passed for routers that had only been away.

**Fix.** No version is forgotten, and the rule for lineages that share none is gone. So one old disk no longer stops a restored cluster that has decided 256 placements, either.

**Options.** Keeping only the first version after each restore is smaller on disk, but needs a second list and keeps that rule. Refusing to adopt a lineage that is out of sight would make every router that was long away wait for an operator.

**Cost.** A placement grows by 8 bytes a version. At 100,000 versions, or 800 KB, operators' commands to change it are refused.

**Tests.** `TwoHistoriesTest.soDoesOneBesideAddedRoutersThatHaveDecidedMany` and `MoveTest.aCommandIsRefusedOnceTheLineageIsFull`.
