# E12: venues were ranked by the wrong fee

**Found by** a model-run tester of prices. A listing that its feed called free lost to a dearer one, and 86 of 600 small orders paid up to 4 cents more than the best split.

**Cause.** The dearer of the desk's fee and the feed's ranked the venue, and without rounding.

**Fix.** The feed's fee ranks it. The limit must still hold under both. The planner also makes a second split, which ranks each level by the rounded cost of the part that it would take, and keeps the cheaper.
The second alone would be worse: one dear contract at the top would hide a cheap venue.

**What remains.** This is not an exact search, so a split can still be dearer than the best by the rounding of its fills. An exact one would cut orders into pieces to gain a fraction of a cent,
on a guess at how a level divides into fills.

**Tests.** `ListingTermsTest.aListingThatItsVenueSaysIsFreeIsRankedAsFree` and `aSmallOrderCountsTheRounding`.
