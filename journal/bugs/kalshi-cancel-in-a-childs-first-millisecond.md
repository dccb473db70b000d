# A cancel by hand in a child's first millisecond was routed again

**Found by** a model-run tester, by reading, and then in one of about 700 simulated races between a person's cancel and an amendment.

**How it showed.** A child rested at Kalshi, and was cancelled by hand within the same millisecond, as a click on "cancel all" can do. Its order sent another child.

**Cause.** A child whose last change had the time of its making was taken never to have rested. The stream gives those times in milliseconds.

**Fix.** Equal times prove nothing once the session has seen the child resting. To drop that proof altogether was rejected: a read does not say whether a child took or was stopped as a self-trade, so each such child with a lost answer would count as cancelled by hand, and could stop the desk.

**What is left.** A new session has not seen the child rest, and goes by a read's times. The simulated venue gives those in microseconds. If Kalshi's reads left `last_update_time` unchanged by a cancel, a cancel by hand during a break would pass. Check that on its demo.

**Test.** `KalshiCancelByHandTest.itsOrderEndsThoughTheChildCameInTheSameMillisecond`.
