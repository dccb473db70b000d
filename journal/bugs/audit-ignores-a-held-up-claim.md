# The audit ignored the claim of a child that filled late

**Fixed.** Seed 7731902 of a simulated `sick-venue` failed `price-passed-over` at `66254db6`. The router was right.

An order sold 262 at 0.336 while birch showed a bid of 303 at 0.35. An earlier order had sent a child for all 303 just 223 ms before, and birch's record shows that it got them all.
But birch was slow, and held that child for 2.25 s. The audit counted what earlier orders took within 2 s, and the claims of children that fell short. This child was neither, although its claim would have counted had it filled nothing.

What a child takes after those 2 s now counts as a claim, under the same conditions as any other: the child came first, its price reached the offer, and its claim had not lapsed.
Lengthening the 2 s would also have excused children that had not yet left. `PriceCheckTest` has a case that fails without the fix, and three that must still be flagged.
