# One rejected sale hid a venue from everybody

**Found by** a model-run tester of routing.

**How it showed.** Two traders offered the same position of the desk's, and the venue rejected the second for cash. A third trader's purchases of another contract, for $0.40 each, then paid 0.50 elsewhere, with $290 free.

**Cause.** A reject halved one ceiling on cost for the whole venue. The router thought that the sale closed a position and cost nothing, so the ceiling was 0. That barred every child but the rejected one.

**Fix.** A ceiling binds only the listing and side of its reject. It is on what a child costs if it closes nothing. If the rejected child would have cost more than the balance, the ceiling leaves the whole balance usable. A fill raises it again, since otherwise one order sent nearly a hundred tiny children under a ceiling that had collapsed.

We did not take resting children off the position that a child may close. That would copy one venue's rule for margin, and hide cash wherever the rule differs.

**Cost.** On a venue that reports no balance, each listing and side learns of a shortage by its own rejects.

**Test.** `VenueCashTest`: `aRejectedSaleOfAPositionThatIsAlreadyOnOfferHidesNoneOfTheBalance`, `aRejectThatNoBalanceExplainsBindsOnlyItsOwnSideAndForASecond` and `childrenGrowAgainWhenTheyFillAfterAReject`.
