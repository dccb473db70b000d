# A stream's first cursors left shards out

**Found by** a model-run tester on a first pass over all parts.

**How it showed.** With several shards, a client resumed from an early cursor, and never heard of orders that had ended meanwhile.

**Cause.** A shard that had yet to answer stood at "from now", which meant a later time to whoever resumed.
FIX had a twin, found by reading: a session saved its first cursor only when every shard had answered, so a first Logon during one shard's outage saved none, though it traded on the others.

**Fix.** A stream opens at the version that its router last saw on each shard, which replicas announce all the time. That can only be too early, never too late. A new FIX session saves that cursor at once.
Holding all messages until every shard had answered was the other option. It was not built, because one shard's outage would then hide the others' fills.

**Cost.** If a router has not heard from a shard since it started, a stream opened there gets all of the trader's kept orders on that shard. The FIX save still races a crash of its router just after the Logon.

**Test.** `OrderStreamTest`, and `FixRecoveryTest.aFirstSessionWhoseStreamNeverWentLiveStillHearsOfItsFills`.
