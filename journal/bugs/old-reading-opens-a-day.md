# An old reading of a shard invented a breach, or hid a loss

**Found by** a model-run tester who read [the fix before it](restarts-forget-an-absent-shards-loss.md), and then staged it in the simulator. No release had this bug.

**How it showed.** No trader has a limit on daily loss. One loses $600 on shard 1, which is away as the next day begins, and then returns. That day she gets a limit of $500, and is in breach at once, having lost nothing.
Had she gained $600, she could have lost $1,100. Likewise a limit that was removed and set again counted an absent shard's loss that she had made good in between.

**Cause.** While nobody has a limit, routers read profits only once a day. They used to drop those readings afterwards. Since the file, they kept them, so yesterday's opening figure passed for the shard's last word, and became today's.

**Fix.** A router that stops watching empties its readings, on disk too. It keeps their dates, so that they replace the older ones of a router that was down.

| Not chosen, and not built | Why |
|---|---|
| Never opening a day with a reading from before it | A limited trader's losses between the day's start and the shard's return would be left out. |
| Reading every trader each second | A desk with no limit would pay for it. |

**Tests.** In `LossLimitTest`: `aShardThatIsAwayAsADayBeginsDoesNotCarryYesterdayIntoIt` and `aLossThatWasMadeGoodWhileThereWasNoLimitInventsNoBreach`. All four cases failed without the fix.
