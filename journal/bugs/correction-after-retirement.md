# A result that was corrected after `admin retire` was lost

**Found by** a model-run tester, on real processes.

**How it showed.** A venue paid 1, an operator retired the contract, and the venue corrected the payout to 0. The settlements went on paying $10, nothing raised an alert, and `admin resolve` was refused.

**Cause.** A retired contract had no books, and its results were frozen in its `Retired` row.

**Fix.** `CorrectResult` changes that row. Settlements follow, and each retired position is valued again for its trader's lasting total, customers' in slices. Code that took any change of the row for a freed name now compares the retirement itself. A pick takes back a dropped copy's corrections, and a shard that missed both a correction and the freeing takes them in order.

Replicas keep listening to the symbols of a retired contract that had positions (`FormerSymbols`, `RetiredListings`). A result that differs raises an alert. It is not saved by itself, because venues use symbols again, and retiring is how an operator says that a market is over.

Refusing an early retirement was the other choice. It would break scripts that retire at once, and a correction can also follow a retirement that came by itself.

**Cost.** One idle subscription for each such symbol, until the name is freed.

**What is left.** Contracts that retired before the upgrade can be corrected, but nobody listens to them.

**Tests.** `ContractLifeTest.aVenuesCorrectionAfterRetirementRaisesAnAlertAndCanBeBooked`, three cases in `SettlementsTest`, and `RandomRestoresTest`, whose histories now have corrections.
