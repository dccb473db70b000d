# A reject from one of Kalshi's exchange shards halted them all

**Found by** a model-run tester, on real processes.

**How it showed.** One exchange shard paused, and a child for it was rejected before the feed's next poll. The router took all of Kalshi for halted, and a stop in a market that had never paused triggered on another venue's lower bid.

**Cause.** Such a reject counted as the venue's halt unless a partial pause was already known.

**Fix.** The default is reversed. It counts as the venue's halt only if the feed shows every exchange shard paused, or knows only one.

**Cost.** When all of Kalshi pauses, children are sent and rejected until the next poll, for up to a second.

**Test.** `KalshiFaultsTest.aRejectThatComesBeforeTheFeedsWordOfSuchAPauseIsNoHaltOfTheVenue`.
