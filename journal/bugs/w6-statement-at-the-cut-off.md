# A statement that was read at the cut-off lacked fills

**Found by** a model-run tester of the desk's books.

**How it showed.** With slow syncs, a day had no row just after its end, and a purchase of 10 two seconds later.

**Cause.** A booking is dated when it is proposed, and the statement read only what had committed. Adjustments and results also reach their shards after shard 0 has dated them.

**Fix.** A statement first [closes its span](../whole-spans.md): each shard commits a clock at the span's end, after it has shard 0's desk. No entry or revision is dated below that clock.

**Cost.** A new end costs a commit on shard 0 and then on the others. A span that ends within the next minute gets 503.

**Test.** `StatementTest.aDayThatIsReadAtItsCutOffHasWhatWasStillBeingSaved` and `ProposalsTest`.
