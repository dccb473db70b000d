# Openings and pages came in the wrong order

**Found by** model-run testers: of the clients, with a record, and on a first pass.

**How it showed.** An opening of over 500 orders had long-finished ones. Live came before open orders that had just changed. A list's second page had orders newer than its first.

**Cause.** An opening's second page asked the archive for all since the first page's last version. A changed order moved to the end of the outbox, behind Live. A shard that gave a page nothing kept the position "newest".

**Fix.** Every page of an opening carries the version at which it opened. Nothing that waits ahead of Live is replaced. A page fixes every shard's position.

**Cost.** An order that changes while Live waits is sent twice.

**Test.** `OrderStreamTest`, `OrderListsTest`, `StreamOutboxTest` and `PagesTest`.
