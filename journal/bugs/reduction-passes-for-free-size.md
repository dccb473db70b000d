# A colleague's reduction passed for free size

**Found by** a model-run tester of routing, after [the same was fixed for a fill](own-fill-passes-for-free-size.md).

**How it showed.** A colleague's 1,000 were amended to 10. An order planned on the 990 that the feed still showed, made the colleague step aside, lost the real size to a later order, and filled nothing.

**Cause.** Only one of the ways in which a resting child shrinks marked that size as gone. Besides a reduction, it missed a fill in the child's first report, a fill in the report of its cancel, and a last fill whose prices come later.

**Fix.** Each report and each confirmed reduction marks what the child lost, until the feed has passed it. While a reduction is unconfirmed, that size is in doubt, since the feed can show it first.

**Cost.** An order can wait for the feed after such a change at a price that it wants.

**Tests.** `SharedLevelTest.sizeThatHasLeftAColleaguesChildIsNoOtherFirmsSize` and `aReductionThatTheFeedShowsBeforeItsConfirmationHidesNothing`.
