# An order that waited kept size from orders that should have had it

**Found by** the audit, in campaign seed 11008460, and again in seed 7001 of `desk-peak`.

**How it showed.** A sale waited for the desk's own bids at 0.912 to step aside on a slow venue, and meanwhile held 39 at 0.913 in front of them. A later sale passed those over, and got about 18 cents less. The first never took them either.
In the second seed, a sale took a dearer venue 0.3 ms before a later order sent its child for the cheaper one.

**Cause.** A leg that needed a colleague to step aside waited whole. And the claim of a share that waits bound every other order, even one that had come first. The second cause was read from the code, and its test fails without the fix.

**Fix.** The part in front of the colleague goes at once, if both parts are large enough for a child. The claim of a share that waits for a doubt or a venue yields to earlier orders.

**What stays.** The size behind the colleague is held against all orders until the colleague has left.

**Tests.** `SizeAheadTest.anOrderThatWaitsForAColleagueTakesTheSizeInFrontAtOnce` and `SharedLevelTest.aShareThatWaitsKeepsNothingFromAnEarlierOrder`.
