# The desk's repair dropped or doubled adjustments, and deleted live contracts

**Found by** a model-run tester of restores.

**How it showed.** Shard 0 alone was restored. A trader's retired profit went from $1,200 to $600 in one case, and from $600 to $1,200 in another. In a third, a live contract vanished with its position of 100. Each also hit a shard that had lost nothing, and the alert named nothing as missing.

**Cause.** The repair merged contracts by name, and never freed one. So an old contract's adjustments came back as new, and a later contract of that name was taken for the retired one. It also skipped the adjustments of every retired contract, and gave up all contracts if one clashed.

**Fix.**

- `FreedNameRepair` first ends each contract that the lost branch has freed, with the adjustments and results that history has. Where history is abridged, the rows that have gone show which names were freed. A contract that shard 0 has freed since its restore does not come back.
- A shard books a repair or a whole copy in steps (`DeskSteps`): adjustments, then the retirement, then the free name. That also mends a shard other than 0 that was restored alone.
- A retirement stands over a later edit, since it has paid positions. A clash leaves out only its own contract, whose positions stay. The alert names each thing that is left out.
- A switch that went on and off in the lost revisions ends the orders from before, on the shards that missed it.

Giving each contract a stored identity would make this exact with no history. But the contracts of released folders have none, so the repair would need both ways.

**Cost.** History keeps only the count of a large change once it is 64 revisions old. So a restored shard may not learn the last result of a contract that both retired and was freed after its backup, which takes a backup older than `retentionDays`. The alert then names that contract. It also names a lost adjustment whose id was booked again or whose contract both branches have freed, with its terms, and a lost correction of a result on which the contract has since retired. Those are left to an operator.

**Between the restore and the repair.** A reused id still took a lost adjustment out of a shard that had lost nothing. A freed name lost an undo's cost, or a whole adjustment, and a retirement paid a result that had been corrected. No repair can mend those, since freeing a name forgets its positions.
So after a start with no witness, shard 0 saves no adjustment, retirement or free name until its desk has all that every other shard's has (`DeskRepair.mustPrecede`). Those get 503 while a shard is down after such a start. They wait for no venue, and a failover costs nothing.

The random test of freed names had failed 13 of its first 100 seeds. Most of those had another cause: a position dropped its list of trades when it retired, so an undo gave another cost before the retirement than after it. The list now stays until the name is freed.

**A copy that turns up late.** A restore waits for every router, unless an operator vouches that one is gone. If that one was only cut off, its copy of the desk brought lost changes back too late. An undo had no cost, and a contract had retired at a profit of $600 for a loss of $200.

- A leader now retires and frees nothing by itself until every router in use has told it of a copy that holds nothing more than its own desk. So after a restart with a router down, that upkeep waits until the router is back or retired.
- A lost adjustment whose id has gone to another position comes back under an id that begins with `lost-` (`ReusedIds`). No shard has it by then, so it cannot double. If its own position has been adjusted since, it [may have been entered again](../limits-with-no-fix.md), and is only named.

An operator's `admin retire` does not wait for routers, so the alert still names a correction that comes after it. A freed name's costs cannot be recalled, since its fills are gone. That shows in 3 of 100 seeds that free names before a copy turns up, which would now take a second restore, to the other branch. Sizes and cash are right there, and the alert names the contract. The strict form is marked as expected to fail in `RandomRepairsTest` and `DeskRepairTest`.

**Test.** `RandomRepairsTest` cuts random histories of every kind of change at every point, and fails if a kind is not drawn. `DeskRepairTest` has the clashes, `DeskForkTest` restores shard 0 while another shard is away, and `CutOffCopyTest` while a router is.
