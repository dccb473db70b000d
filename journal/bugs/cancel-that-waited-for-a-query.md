# A cancel waited for a query

Campaign seed 79 at 64e3a3b4 filled a child 3.5 s after its order's expiry. Its venue had no finality and allowed 15 queries a second. It denied the child, which was only late, and the leader changed.

A logon does not cancel all denied children at once, since they gather for hours and would leave no message for new ones. Each cancel went with the child's next query instead.
Those queries come after all urgent ones, which used the whole limit. So no cancel left for two seconds, while new children did.

Such cancels now have a queue of their own, at a quarter of the message limit and ahead of every query. `OneChildsTroubleTest` has the case.
