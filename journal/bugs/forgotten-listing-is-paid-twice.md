# A broker that followed the manual paid twice for a contract that a restore had forgotten

**Found by** a model-run tester of [the new advice after a 409](settlements-lose-half-a-correction.md).

**How it showed.** An hourly market was listed, traded and paid after a backup. After the restore it was not covered, and the manual said that its name had been freed. The operator listed it again and booked its fill, and its new row paid the customer a second time.

**Cause.** The advice took "not covered" for "freed". It also means that the restored desk never heard of the contract.

**Fix.** No name is freed within `retentionDays` of its last row, so the broker can tell the two apart. `docs/brokers.md` and the 409 now say to count what was paid against rows that come again.

**Left.** Only the advice changed, and no test follows it. The router's rows were right.
