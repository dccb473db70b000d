# A crowd's oldest orders kept a refill from the younger ones

**Found by** a reading of [the rules for crowds](../sure-size-in-crowds.md), before they were released.

**How it showed.** Forty orders for half a contract waited, and size came on a venue that trades only whole ones. A larger order behind them got no child while they were offered that size one by one, and nor did a new order. Other firms could take it meanwhile.

**Cause.** An order needed no plan if one with as bold a limit had found nothing, and an order that had not been planned counted as such a witness too. So a rush kept the finding alive however old it was.
New size was offered to one order in each look of 2 ms, unless that order took some. Forty refusals would take 80 ms.

**Fix.** The witnesses are gone. While size within its limit is free, an order first has the older ones served. It needs no plan if they leave none. An order that leaves a refill passes it on at once.

**Tests.** Two in `SureSizeInCrowdsTest`, from `olderOrdersThatCannotUseARefillDoNotKeepItFromAYoungerOne` on.
