# A repeated upload was answered before every shard had it

**Found by** a model-run tester (storage).

**How it showed.** An upload that replaced a key got 504, its repeat got 200, and the old key traded on.

**Cause.** The repeat found no row to change, and so asked no shard.

**Fix.** It waits until every shard has the desk that it was compared with.

**Cost.** One round trip to each shard.

**Test.** `DeskEditorTest.aRepeatedUploadWaitsForEveryShardToo`.
