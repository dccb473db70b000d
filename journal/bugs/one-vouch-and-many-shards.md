# One vouch did not free every shard

**Found by** a model-run tester of restores. Five routers held four shards of three replicas, all lost power, and one stayed dead. It took a vouch at three routers, where the runbook said one. Nothing was lost.
The status also named no way on for an operator who could not start that router.

**Cause.** A vouch went to the replicas of the router that took it, and through them to their peers. Other shards never heard of it.

**Fix.** `Vouches` passes `--without N` to every other router but N, where it would mean `--accept-loss`. That one is not passed on, since it answers what one status shows.
Each router gets it on a new link. The sender speaks only within 3 s of the vouch, and the receiver listens only for 3 s after the handshake, so one that was held up lapses with no clocks compared.

The status now ends by pointing to `vouch --without` in the runbook. It spells no command: the runbook says to run one that a status names, and a router may only be slow to boot.

**Cost.** An operator's word now covers shards whose status they may not have read. A shard that can reach N still takes its answer.

**Tests.** `VouchReachTest.oneVouchFreesEveryShard`, at each router, and `VouchesTest`.
