# A quote in dollars lacked its reason

**Found by** comparing the quote's rules with the order's.

**How it showed.** With 100 on offer at 0.10 and a limit of 0.99, a quote for $10.50 gave no `reason`, and the order ended as `no-liquidity`. Under a limit of 60 on size, a quote for $6.50 gave none, and the order ended as `size-limit`.

**Cause.** The quote asked whether the money that was left could buy a contract at the limit. The order asks whether it could buy one at the market.

**Fix.** Both now ask `Spending.buysNothing`. If the rest could buy something, the quote plans one contract more, and gives that plan's reason. With `workForMs` of 0, it says `time-up` if only a second round could spend the rest.
An order with a `workForMs` waits for size and ends as `time-up`. Its quote, like one by size, says what is lacking now.

**Test.** `AmountsTest.aQuoteGivesItsOrdersReason` makes the quote and then the order, in eleven cases.
