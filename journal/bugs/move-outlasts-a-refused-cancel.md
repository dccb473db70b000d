# A move keeps its claim after its cancel is refused

At `5450c020`, this run failed its audit with `price-passed-over`:

```
./crossvenue sim scenarios/price-run.yaml --seed 7731907 \
  --set traders=20 --set market.updatesPerSec=20000 --set cluster.routers=1
```

Order `SMPZ0018QTG0ZNFX9GQ10JHO` sold 25 at 0.73 on fir while birch bid 0.75 for at least 23. That cost it about 43 cents.

**Evidence.** These times come from the venues' records, and from a replay that printed the router's claims and the reports that it heard.

| Second | Event |
|--:|---|
| 8.372 | The resting child of an older order, `SMPZ0018QTG0ZNB4WXTHFVIF`, fills on elm. Elm holds the report back for 3 s. |
| 8.454 | The router cancels that child to move it, and claims birch's 25 at 0.75 for 397 ms. |
| 8.581 | The router hears that elm has refused the cancel. It sends a query, and keeps the claim. |
| 8.631 | The new order is planned. That claim is the only one on birch's bids, and it hides the whole level. |
| 8.698 | The answer shows that the older order has filled. It never takes the size. |

In a replay that ended only this claim at 8.581, the new order went to birch for all 25, and the audit was clean.

**Cause.** `Moves.tend` keeps a claim while `ChildRecalls.comingBack` holds, and that asks only whether a cancel is wanted. `ReplyJudge.unclear` tells routing nothing of a refusal.
A refusal does not prove a fill, so the child's size must stay reserved. But the child is then unlikely to come back, and other orders should not pay for that chance.

We suspected `fa8e72e5` and `3dcf6bc9`. Neither changed this rule: the claim was made once, and the new order never waited for a refill.

**Recipe.** `OlderOrdersFirstTest.aMovingOrderGivesUpTheSizeOnceItsCancelIsRefused` failed.
A buy rests on A, and B then offers 100 at 0.50 and 100 at 0.51. A refuses the move's cancel. A new `ioc` buy should take 0.50, and took 0.51.

**Fix.** A refusal ends the move's hold at once, as part of [one rule for what a move may hold](../what-a-move-holds.md).
A refusal for the venue's rate does not, since that cancel is repeated at once. If the child does come back, its order may have lost the size, as it can [after a late answer](move-claims-size-too-long.md).

[A related bug](move-for-a-child-that-has-gone.md) has the results of further seeds.
