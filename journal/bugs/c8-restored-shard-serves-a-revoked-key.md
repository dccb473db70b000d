# A restored shard 0 served a revoked key

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** For up to half a second after a restore, its routers took a key whose revocation only the other shards still had.

**Cause.** Any one leader's word on a key was enough, although a restored one may have lost changes.

**Fix.** A leader that is reopening after a start with no witness does not count by itself. A front serves no key until it has the desk of a leader that is not reopening, or of every shard's leader (`DeskView.judge`).
At first any shard without a leader brought the doubt back while another was reopening, so an election refused every key. Now only a new reopening does.
A shard also reopens only once it has every other shard's revisions.

**Cost.** After a power cut of all routers, calls that need a key get 503 until every shard has had a leader. That includes cancels and kills. A pull with `rescue.key` still works.

**Test.** `DeskForkTest.aRestoredShardServesNoKeyUntilItsRoutersHaveHeardFromTheOthers`.
