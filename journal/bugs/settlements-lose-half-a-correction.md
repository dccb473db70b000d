# Settlements that were read again had wrong sums

**Found by** a model-run tester, on real processes.

**How it showed.** 600 customers were paid 1, and the result was corrected to 0. Once the first rows were `retentionDays` old, a read from the start summed to -10.00 for 507 of them. Five whose result still stood had no row. The manual told brokers to go by those sums, and to take back whatever a contract "with no result now" had paid, which is every retired one.

**Cause.** Pages of 512 rows went by their age alone. The last, partial page never went, so rows of a freed name also added to those of the next contract with that name.

**Fix.** See [the design](../whole-settlements.md). A contract keeps all its rows while its name is taken, and a read from the start has no other. `covered=true` names the contracts, and the manual and both 409s say to leave the others alone.

**Cost.** Rows stay about twice as long. An upgrade reads each shard's rows and paid positions once, in one command.

**Tests.** `SettlementsTest` goes through retention, a retirement, a name that is listed again, a name that is freed during a read, a restore, a pick and an upgrade. `BrokerCommandsTest` reads the covered contracts from real routers.
