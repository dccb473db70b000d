# Silent routers used up the leases of our own clients

**Found by** a model-run tester of the clients.

**How it showed.** With a zone of three routers frozen, a live Python bot and `lease --keep` both lost their orders. Two frozen followers were enough for a lease of 15 s.

**Cause.** Both tried the routers one after another, for a third of the lease each.

**Fix.** If the usual router has not renewed within about an eighth of the lease, all the others are asked at once. Python also begins a lease that only some shards have saved, and then renews it each second until all have. A second tester showed that the others refused its orders for long without that.

**Cost.** While a shard is down or the usual router is slow, each renewal goes to every router.

**Test.** `python/tests/test_failing_routers.py` and `FlakyRouterTest.aRenewalReachesALiveRouterWithoutWaitingForEachFrozenOne`.
