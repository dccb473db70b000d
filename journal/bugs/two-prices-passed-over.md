# Two sales that passed over a better bid

**Open.** At `674533ba`, two of 3,000 campaign seeds fail with `price-passed-over`. `OpenSeedsTest` has both, marked. Each order filled within its limit. We have not found out whether the router or the audit is wrong.

| Seed | What happened | What the venue's record shows |
|---|---|---|
| 62001043 | 89 were sold at 0.42, while alder bid 0.43 for 13. | Alder had kept back its answer to a query for 102 ms when the children left. The router may have taken it for silent. |
| 62002573 | 283 were sold at 0.663, while birch bid 0.67 for 150. | The desk's own bid for 3,027 had joined that level, and birch had expired it 36 ms before the child left. The router may still have subtracted it. |
