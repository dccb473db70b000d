# A fraction of a contract raises the price of a whole child

**Open.** Found by the audit, in campaign seed 183 at `f0a55400`. The seed takes another course on later code, but the planner is the same.

**How it showed.** An `ioc` order sold 239. Birch, which trades fractions, showed 113.79 at 0.48. The plan took those, 125 on alder, and the last 0.21 from birch's next level, 0.47.
So birch's child was for 114 at 0.47. Most of the size at 0.48 had gone when it arrived, and 29.04 traded at 0.47, while alder and cedar had hundreds at better prices. That cost 29 cents.

**Cause.** A fraction that is left over can go only to a venue that trades fractions. `Planner.cheapestFirst` takes it from that venue's next level, however dear that is, and a child's price is that of its dearest level.
The order's limit still holds.

**To show it,** add this case to `FractionsTest`. A shows 50.5 at 0.50 and 100 at 0.59, B shows 1,000 at 0.51, and an order buys 100 with a limit of 0.60.
A gets a child for 51 at 0.59. In a still market that costs 3.5 cents more than 50 on each venue. If the size at 0.50 has gone, it costs $4.08 more than B would have.

**A possible fix,** not tried: `Planner.split` already gives up a fraction if the order then fills more. It could also do so whenever the fraction's other part would need a dearer level than whole contracts do.
`FractionsTest.theFractionThatIsLeftGoesToTheVenueThatTradesIt` expects the present split, and would change.

**A few whole contracts do the same.** `./crossvenue sim scenarios/sick-venue.yaml --seed 52002` fails its audit at `d86e5b42`. The last 7 contracts of a buy were cheaper on elm's next level than on alder, whose fee rounds up.
So elm's child for 984 got that level's price. Some of the better level had gone, and 246 traded there, for 11 cents more than on alder. The fix above would not cover this case.
