# A payout of six decimals broke Kalshi's feed

**Found by** a model-run tester, from another's lead.

**How it showed.** After one market paid 0.333333, no other market of that venue traded.

**Cause.** The payout was parsed as a price, with four decimals, and threw on each connection.

**Fix.** It is rounded to four.

**Cost.** Such a payout is booked up to $0.00005 a contract off.

**Test.** `KalshiMarketTest.aPayoutOfSixDecimalsIsRounded`.
