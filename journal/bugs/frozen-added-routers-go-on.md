# Added routers that had been frozen traded beside restored ones

**Found by** a model-run review of the known issues.

**How it showed.** Three founders had been replaced by three added routers. While those were frozen for a few seconds, the founders were restored and wrongly reopened. On waking, the added routers confirmed three orders before their next notice was answered.

**Cause.** An added router asked the earlier ones about a restore before it started, but not when it woke. [We had argued](two-histories-meet-too-late.md) that asking again could not help, since an answer can always be late.
That holds for a partition, but not for a freeze. Restored routers listen for a second before they go on, and each added router sends five notices a second. So a restore can get past added routers that are in reach only if they stood still for most of a second, and they can tell that they did.

**Fix.** After 0.8 s with no notice sent, an added router asks every earlier one again. Its leaders propose nothing until all have answered or failed, for a second at most. The leader reads the time of the last notice itself, since its thread may wake first.
Only shards whose majority is on added routers wait, because any other needs a founder's vote.

**What has no fix.** If a partition keeps every notice from the restored routers, each side sees just what it sees when the other is switched off. The added routers must trade then, because retired routers are normally off.
The restored ones wait for `admin reopen`, and must trade after it, because that is also how a rightful restore ends. Only a venue could choose between them, and one such as Kalshi takes any number of connections. So it takes an operator's false word, which a [marked backup](restore-revives-a-cancelled-stop.md) now asks for twice.

**Cost.** After such a stall, a leader on a grown cluster waits for one exchange with each earlier router, or a second if one's machine is off. Cancels wait too.

**Test.** `RestoredRetiredRoutersTest.norDoTheyIfTheyWereFrozenOnlyBriefly`. It used to check only that no child left, which the lost session had hidden.
