# Going back to 0.3.0 forgets this release's children

**Found by** a model-run tester of the operator's tools. It upgraded, traded, and started 0.3.0 on the backups from before the upgrade. 0.3.0 noticed no loss, and its kill switch left the resting child live.
After a second upgrade, the repeat of an order from the first one traded again.

**Cause.** 0.3.0 knows a child by the cluster's whole identity at the start of its id. [New ids](bugs/forgotten-order-trades-again.md) make room for a hash of the key by shortening that, so it takes them for another cluster's.

**Why it is not fixed.** The program that misses them has been released. An id that it would recognise has no room for the hash within a venue's 32 characters.
Listing `retentionDays` of children at every upgrade would name those orders later, but their repeats would already have traded on 0.3.0, and no loss would be noticed until that list had ended.

The changelog gives the steps that make going back safe.
