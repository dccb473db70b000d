# A night's change in value counted in the new day's loss

**Found by** a model-run reader of the limit on daily loss. Its test then showed the other cases. No release had this bug.

| How it showed | Cause | Fix |
|---|---|---|
| All routers were down as the day began, and one shard returned 10 s after the others. A fall overnight breached a limit of $500 at once. After a rise, a loss of $501 breached nothing. | The shard's last reading from the evening became the day's opening figure. | A router that was not watching as the day began opens it with no earlier reading. The shard counts from its return, like the others. |
| The same fall breached the limit although all routers returned together. So did a loss that was within a limit which had been raised. | A router that starts hears the desk's old revisions first, and judged by their day and limits. | A reading is not judged if those changed while it was made. |
| The fall breached the limit if the venue's feed came 3 s after the routers. | A replica answered before it had heard its feeds, with the prices that a leader had logged that evening. | For up to 10 s from its first such read, a replica refuses to give profits while a held contract awaits its first price. |
| One shard alone was away as the day began, and a rise meanwhile hid a loss of $501. | The same as the first. | The count marks that opening figure (`LossCount.awayShards`), and takes the higher of it and the shard's first reading afterwards. |

Nobody knows on which side of the day's start an absent shard's value changed. If the other routers were watching, the shard may have been away for most of the day, so its loss counts and its gain does not.

| Not chosen, and not built | Why |
|---|---|
| Every absent shard counts from its return | A shard that left a minute before the day began would hide all that it lost until it returned. |
| Waiting for a price without a bound | One venue that stays down would switch the limit off for the whole shard. So a contract with no price after 10 s opens at its last known mark. |

**Tests.** In `LossLimitTest`, `aNightWithAllRoutersDownIsNoPartOfTheNewDay` and `aShardThatIsAwayAsADayBeginsBringsBackItsLossButNoGain`. Four of their six cases failed without the fix. `aLimitThatWasRaisedIsNotBreachedByARestart` and `norIsItIfTheFeedsComeLate` have the second and third rows.

**A wrong guess.** The second row was first put down to late prices. Printing each judgement showed revision 3 in use beside revision 5.
