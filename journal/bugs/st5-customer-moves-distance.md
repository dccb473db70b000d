# A customer's resting order moved everybody's limit on distance

**Found by** a model-run tester.

**How it showed.** One contract offered at 0.27 got a buy at 0.65 refused in a market at 0.60. One offered at 0.95 let a buy at 0.80 pass in a market at 0.20.

**Cause.** As in [the crossed listings](st4-customer-shuts-a-contract.md). The logged last price, the arrival price and `RunningPrice` had the same mistake.

**Fix.** All read [One market](../one-market.md).

**Cost.** None measured.

**Test.** `OneMarketTest`: `aCustomersOfferIsNot…` and `norDoesItLiftTheLimitOnDistance`.
