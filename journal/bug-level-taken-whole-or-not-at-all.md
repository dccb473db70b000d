# A level that a fee's rounding admitted only in part was not taken

**Found by** the audit, in simulator seed 8200585. The developer took that for the check's mistake and loosened the check. A model-run reviewer showed on real processes that it was the router's:
an order for 83 filled nothing, and five orders of 19 or fewer with the same limit all filled. The check is as it was again.

**Cause.** Where a fee rounds to the nearest step, small fills can keep a limit that a larger one breaks. The planner dropped such a level, so as not to eat it in hundreds of children of one contract.

**Fix.** It takes the largest safe child if that has 16 contracts or more, and the rest in later rounds.

**What stays.** Smaller bites are not taken. Wherever a fee rounds down to nothing, the best split would be one child for each contract, which would spend the venue's messages that other orders need.
A round also sends what one bite leaves over to the next best price, and does not wait to bite again.

**Tests.** `RoundedFeeTest`. Its last is expected to fail.
