# A stored count of daily loss halted every router after an upgrade

**Found by** a model-run tester, who upgraded a real cluster. No release had this bug.

**How it showed.** Any trader had a limit, or a day had begun. After the upgrade all routers halted within seconds, and the earlier release refused their folders.

**Cause.** Unreleased work had added `LossCount.awayShards` with no default, so stored counts had it as null. No test folder held a count.

**Fix.** The component has gone with [the redesign](../loss-by-leaders.md). A shard takes over the stored opening of the day in which it is upgraded. A throw in the watch of losses no longer halts a router.

**Test.** `GrownFoldersTest` opens folders of 0.7.0 that hold a breach and a day's loss.
