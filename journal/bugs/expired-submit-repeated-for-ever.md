# A submit past its expiry was repeated for ever

**How it showed.** The manual said to repeat a submit until a 2xx or a 410. One with an `expireAt` and no `enterBy` that had never entered got 400 for ever.

**The first fix** (`f82e7a2f`) answered 410 once the expiry had passed. It was taken back, because it made a 410 promise less. A 410 for `enterBy` rests on the log's clock, and on the order
being kept until then. An expiry can lie weeks after the entry, so an order could have filled and passed retention, and its repeat would have been told that it never entered.
An independent checker of the promises, which knows that only `enterBy` gives a 410, also stopped at it.

**Fix.** The 400 has its own code, `expired`, and the manual says to stop at that too. It claims only that no order that is kept has the id.

**Test.** `EnterByTest.anExpiredOrderWithNoEnterByGetsItsOrderOrIsToldToStop`.
