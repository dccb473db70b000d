# A closing stop failed beside its trader's other closes

**Found by** a model-run reader of the rule that a triggered `reduceOnly` stop goes before a close that rests. No release had these bugs.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| A sliced stop beside a close at a profit | It ended as `nothing-to-close` after selling 20 of 100. | Between two slices it wanted nothing, and the other close held all that was left. | It goes on while slices remain and a close that must give way rests. |
| An iceberg stop beside that close | The close was cancelled and placed again without end, hundreds of times in 2 s on a scripted venue. | The stop gave up its claim as soon as the close had left, though its hidden size still needed the position. | It keeps the claim until it has placed its size. |
| A second stop below a first whose limit the market had passed | It ended as `nothing-to-close` with nothing sold, while the first rested out of reach. | No stop gave way to another. | The stop with the bolder limit goes first. |

**Tests.** `StopsTest` has one for each, and each failed before its fix.
