# Shards got no turn at a venue with too few sessions

**Found by** three model-run testers.

**How it showed.** A venue lowered its limit from four sessions to one, and a router crashed. Saved cancels never left, and the children filled a minute later. Nor was there a turn for the cancel of a child that had come late or been settled by hand, or for hearing of a bust.

**Cause.** One loan after which nobody logged on stopped all turns, for fear of a changed password. And a shard's need left out absent children, strays and corrections.

**Fix.** Shards tell each other what the venue said. Loans go on every 6 s while it says that there are too many sessions, once a minute if it gives no known reason, and stop only if it names the credentials. An unsent cancel of an absent child or a stray earns a turn. So does a wait of 45 s, for a shard that has children or has traded. Such turns alternate with those for cancels, since at first two busy shards could keep a third out for good. The wait counts from the venue's last list in the log, because such shards often change their leaders.

**Cost.** The reason is read from the venue's words. One that refuses a changed password without saying so loses the desk a session each minute while cancels wait. With too few sessions, trading shards now give theirs up for news.

**Test.** `FewSessionsTest`: `aCancelReachesAVenueThatHasLoweredItsLimitAndDroppedNoSession` and the two tests after it.
