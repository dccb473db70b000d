# Raising the retention made a filled order one that "never entered"

**Found by** a model-run tester of storage. An order was removed under a short `retentionDays`. After that was raised, its repeat got 410.

**Cause.** Whether the order could have been removed was worked out from today's setting. Lowering the setting had the opposite fault: it removed an order whose `enterBy` was still ahead, so that its repeat traded again.

**Fix.** The archive stores the latest deadline of any order that it has removed, and passes it on with a copy. A submit whose deadline is no later gets 504. An order stays until its deadline has passed, by the store's own clock.
Removals by an earlier release are taken to reach up to the upgrade.

**Cost.** Removing an order now decodes it. After the retention is lowered, one order with a far `enterBy` keeps all later ones until then.

**Tests.** In `EnterByTest`: `raisingTheRetentionMakesNoRemovedOrderOneThatNeverEntered` and `loweringTheRetentionRemovesNoOrderWhoseRepeatCouldStillEnter`.
