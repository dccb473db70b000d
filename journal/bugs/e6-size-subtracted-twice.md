# E6: size was subtracted twice, or wrongly

**Found by** a model-run tester of prices. Orders paid about a fifth more, or found nothing, in four ways.

| When | Cause | Fix |
|---|---|---|
| After a late acknowledgement | The claim lasted until the feed reached the time of the query's answer, although the feed showed the trade. | A fill hides its size until its own time. Without one, the size is in doubt. |
| One child overtook another | The claim stayed on the level that the child had aimed at. | A child's end replaces its claims by its fills, and an order that came back short doubts the other claims. |
| Behind a partly filled colleague | A withdrawn child hid its whole first size. | It hides what was left of it. |
| Beside a new colleague | Its size was subtracted before the feed showed it. | That much is in doubt until the feed has passed its acknowledgement. |

A share that would take size in doubt waits for the feed: see [price-first.md](../price-first.md), which has the cost.

The brute-force test found two more. A feed can show a cancel before its confirmation comes, so a child that is being cancelled is in doubt too. And a colleague that had gone
unanswered for 250 ms could not step aside, which is ordinary on a venue that has just slowed. That is now a second.

**Left as it was.** The merged book's `own` was [mended later](own-counts-an-unshown-child.md). If another firm fills a resting child and its report is late, that size counts as the desk's until the report or a query's answer comes.

**Tests.** `SharedLevelTest`, `ClaimsTest` and `BestSplitTest`.
