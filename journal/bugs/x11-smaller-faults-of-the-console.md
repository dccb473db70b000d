# The console gave wrong advice, and offered auditors buttons that could only fail

**Found by** a model-run tester of the console.

**How it showed.** A resume without shard 0 advised the rescue key. Auditors saw Kill, Settle and Cancel order. A search failed on a trailing space, and called a busted order filled. History left out a demotion's role, a contract's row its result, and a post-only preview its price.
With a shard down, positions said only "No answer yet", and the banner called every panel stale. Placeholders were cut, and ids broke alerts' lines.

**Cause.** Each was an omission in its own panel. The ids' style had been joined to another rule.

**Fix.** Each panel now says or hides what it should. A post-only quote has `restsAt`.

**Cost.** None.

**Test.** `TrueWordsTest`, and `ShardDownTest.withoutShard0AResumeAndThePositionsSayWhatTheyWaitFor`.
