# A resting child that was lost hid its venue from every colleague

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** A sell of 1 was lost on its way to a `none` venue. Twenty seconds later a buyer paid $710 elsewhere, for $515 there.

**Cause.** A child that has no answer cannot step aside, and counted as resting.

**Fix.** A taker passes such a child if the book shows nothing at its price, and the venue keeps the desk's orders from trading with each other.

The first fix still asked for the time of a cancel, so it left out orders with `workForMs: 0`. A second tester found that.

The second still needed an empty level, so another firm's order at that very price hid the venue again. The venue's own "not found" now serves as well, if it holds as of a second after the child left.
From then on none of the level's size counts as the child's, until it is acknowledged. Its price stays reserved.
A third tester showed that the desk's own second order at that price did the same. A level that shows only the desk's other children now counts as empty.

**Cost.** If the child arrives just then, the venue cancels one of the two.

**What has no fix.** On a venue with no rule against self-trades, the size stays hidden until an operator has settled the child. The child can arrive just ahead of any taker, whatever the book and the venue said before,
and the two would then trade with each other.

**Tests.** The five of a lost child in `OwnOrdersTest`.
