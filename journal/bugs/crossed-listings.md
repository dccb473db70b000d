# A listing for the wrong outcome took a whole order

**How it showed.** `opposite` was forgotten on one venue. The merged book was crossed by 58 cents, nothing warned, and a buy went wholly to the wrong outcome.

| Option | Why not, or why |
|---|---|
| Alert only | The first order has gone by then. |
| Use no listing while it is crossed | News would stop trading just when prices move. And a wrong listing would come back whenever the market passed 0.50. |
| Let the majority of venues decide | One sheet without the column can get the majority wrong. |
| **Judge a listing once, when its prices can first be compared** | Chosen. It is barred at once. If the crossing lasts, the pair is logged, so correcting either listing frees the other. |

The listings that agreed are logged too. Otherwise a restart of all routers would make every listing new.

**A wrong guess.** Barred listings were first left out of the limit on distance at once. That loosened the limit in a market that had just jumped, so they now count until the bar is logged.

**Another.** Agreement first needed a spread under 0.20 on both venues. Thin markets then never agreed, and the first real news barred all their listings. Now any two whole quotes will do, or one side's prices being near each other.

**What stays.** A wrong listing that is added between about 0.40 and 0.60 looks right. It raises the alert when the market moves, and is still used.

**Tests.** `CrossedListingsTest` and `ContractCommandsTest`.
