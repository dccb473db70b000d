# E13: `no-liquidity` was given for size that was ruled out

**Found by** a model-run tester of prices. A quote said `no-liquidity` where its order said `listing-terms`. Both said it when the deeper size was the desk's own.

**Cause.** The survey judged only a venue's best level, and said nothing of a venue that the order used at all.

**Fix.** `UnusedSize` walks the levels within the limit, and gives the best one for each cause. On a venue that has something to offer, a level counts only if the order would have wanted it.

**Cost.** `passedOver` may name a venue twice.

**Tests.** Three of `ReasonsTest`, from `deeperSizeThatRoundingRulesOut` on.
