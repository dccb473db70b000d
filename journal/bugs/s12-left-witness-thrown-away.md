# A witness that had been left was thrown away

**Found by** a model-run tester of recovery.

**How it showed.** After a planned reboot beside a dead router, the shard stayed down if a peer was recovering, if the keeper's answer was lost, or after one start on the wrong folder.

**Cause.** Any answer to a recovery barred the deposit. The keeper answered only once. A deposit that did not fit the folder was dropped.

**Fix.** Only a claim bars it, the keeper repeats its answer to the first asker, and a router keeps a deposit that it could not use. [Planned stops](../planned-stops.md#accidents-that-lost-the-witness) argues each.

**Cost.** None. A process that dies between asking and hearing the answer still loses the deposit.

**Test.** `RebootTest`.
