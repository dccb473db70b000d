# One vouch does not free every shard (open)

**Found by** a model-run tester of restores. Five routers held four shards of three replicas, all lost power, and one stayed dead. It took a vouch at three routers, where the runbook said one. Nothing was lost.

**Cause.** A vouch goes to the replicas of the router that takes it, and through them to their peers. Other shards never hear of it.

**What was done.** The manual now says to vouch at one router of each shard that still waits. No fix was tried.

**A fix to try.** Pass `--without N` on to one waiting replica of each other shard. It must never reach router N, where it means `--accept-loss`, and one that was held up must lapse.
That widens what an operator's word accepts to shards whose status they may not have read, so it needs a tester.

**Tests.** `VouchReachTest.oneVouchFreesEveryShard` is expected to fail. `aVouchAtEachRouterThatStillWaitsFreesEveryShard` follows the runbook.
