# Queries about settled children kept orders paused

**Found by** the campaign's seeds 930963, at `524f0177b`, and 88100928, at `bc7b539a8`. Both gave `late-final`.

**How it showed.** An operator had settled lost children at a venue with 15 queries a second. The leader goes on asking about those, in case they arrive. Other orders' children were then not asked about for 31 to 40 s, and those orders stayed paused.

**Causes.** There were three.

1. Such side queries took every second turn from the urgent ones. In 930963 a shard had 1.4 queries a second, and 0.85 after a failover, since Kalshi's routine reads take the rest.
2. They went ahead of every query about a stuck child, without limit. In 88100928 one waited from 11.0 s to 51.6 s.
3. "Not found" counted as an answer only if an open order's child was its subject. So the venue seemed to have stopped reading, and `AnswerWindow` let one query out in 250 ms. In 88100928 that cut 15 queries a second to 4, which the settled children then took.

**Fix.** Every "not found" counts as an answer (`ReplyJudge`). While a query about an order's child can leave, stuck or not, side queries get one turn in eight (`QueryQueues`).

**What we tried** on 930963, whose orders had to end by about 40 s:

| Side queries' turns | The last order ended at |
|---|--:|
| One in two, as before | 44.1 s |
| One in two for a first query or an operator's, and one in four for the others | 54.7 s or later |
| One in four, as the first trace had proposed | 46.5 s |
| One in eight | 39.7 s |
| One in sixteen | 27.2 s |

Each is one history. We took one in eight, since a settled child that has filled after all shows only in an answer, and its cancel is repeated only once its query has left. 88100928 passes with either half of the fix alone.

**Cost.** While orders' children use up a venue's queries, a settled child is asked about a quarter as often. So is a child that an operator wants to settle, and the venue's last word then stands.

**Test.** `SettledChildrensQueriesTest` has a case for each cause, and all three failed without the fix.
