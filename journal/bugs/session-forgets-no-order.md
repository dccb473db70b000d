# A FIX session that logged on with a shard down forgot no order

**Found by** a model-run tester of 0.5.0.

**How it showed.** A drop copy held 257,900 finished orders, and nearly filled a heap of 256 MB.

**Cause.** `Reporter` forgot orders only once every shard had caught up.

**Fix.** It follows the stream's cursor, which moves for each shard that has.

**Cost.** None was measured. The saved checkpoint still waits for every shard, so a new logon meanwhile hears those reports again, with PossResend.

**Test.** `ReporterTest`. It was not rerun on real processes.
