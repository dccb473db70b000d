# With one shard down, Close failed on the others

**Found by** a model-run tester.

**How it showed.** Close said that no venue had a price, and failed. If the shard returned meanwhile, it sold after a preview of 0.

**Cause.** `GET /v1/positions?contract=` asked every shard, for the retired total and the stream's cursor. The dialog began with an empty book, and previewed that until its first read succeeded.

**Options.** Always asking only the contract's shard is simplest, but would take both fields from programs that use them today. A second route would have left the same fault in the first.

**Fix.** A read of one contract skips the other shards that are out of reach, outlasts their failure, and then gives both fields as null. It used to fail there, so no answer that a program got has changed. The dialog says that it has no preview until it has read a book.

**Test.** `ShardDownTest.aPositionOnASoundShardCloses`.
