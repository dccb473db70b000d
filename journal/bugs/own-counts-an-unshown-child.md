# The merged book called another firm's size the desk's own

**Found by** a model-run tester of prices, along with [E6](e6-size-subtracted-twice.md).

**How it showed.** Another firm offered 40. The desk sent 100 to that price, and until the feed showed them, the book said that the 40 were its `own`.

**Cause.** A child counted from its intent.

**Fix.** `RestingSizes` leaves out a child that is newer than the feed. From then until the feed has passed its acknowledgement, it counts only if its level is large enough to hold it.

**What has no fix.** Feeds give totals and name no orders. Before a child's acknowledgement, a level that could hold it looks the same whether it does or not.
Counting it only after the acknowledgement was rejected: the desk's own size would pass for another firm's for as long, and a client that pegs to the rest would chase its own quote.

**What is still an estimate.** Only the leader knows a venue's clock, and that a venue has not found a child. So a feed that is over 500 ms from the cluster's time is judged by its sizes alone, and a follower counts a lost child wherever it fits.
No routing decision reads this figure.

**Cost.** A read of a book looks through the last half second's acknowledgements.

**Tests.** The last three of `OwnOrdersTest`, each on a leader and a standby.
