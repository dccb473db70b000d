# A session that returned to a cut-off router was not told of the lost shard

**Found by** a model-run tester of the fixes.

**How it showed.** An engine was logged out, and logged on again at the same router. It heard none of that shard's fills, and no News.

**Cause.** A router stopped looking at a lost shard once it had sent its sessions away, even if it had none.

**Fix.** It looks each second until the shard is back.

**Cost.** None is known.

**Test.** `SessionTest.aSessionThatItTakesBackIsToldOfTheShardAndOfItsReturn`, and the one after it.
