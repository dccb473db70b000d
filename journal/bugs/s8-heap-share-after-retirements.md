# Retired routers raised each shard's share of the heap

**Found by** a model-run tester of the operator's tools.

**How it showed.** With three routers in use and three retired, a shard took twice as many resting orders as its share allows.

**Cause.** The share went by the routers that the file lists, and the first number of replicas.

**Fix.** It goes by the fullest router of the present placement, with the shards that it is about to get.

**Cost.** On an uneven placement, every shard has the share of the fullest router.

**Test.** `HeapShareTest`.
