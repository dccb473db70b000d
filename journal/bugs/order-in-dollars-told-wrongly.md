# Three wrong accounts of an order in dollars

**Found by** a model-run tester, on a real cluster and by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| An order for $1.75 bought one contract at 0.90, emptied a venue that trades hundredths, and ended as `filled`. | With nothing on show, its rest was compared with the cost of a whole contract. | It is compared with one step of that venue, and the order ends as `no-liquidity`. |
| The report on execution showed every such order as wholly filled, even one that bought nothing. | It took the final size for what was asked, and that is the size bought. | An order that stopped short also asked for what its rest buys at its limit. |
| The explanation of an order for $0.51 began with "buy 0.01 yes". | It showed the first estimate of the size. | It shows the amount. |

`AmountsTest` has the first two, and `OrderCommandsTest` the third.

The same tester gave a venue `selfTradeScope: account` although its Logon did not bear that out. Customers preferred to rest there, and one such child made all customers of its contract colleagues again. Only a venue that bears the term out is now preferred, which `CustomersMeetTest` checks.
