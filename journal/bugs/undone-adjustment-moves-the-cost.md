# Undoing an adjustment leaves a wrong cost and profit

**Found by** a model-run reviewer, on real processes at 8c2546cf.

**How it showed.** T0 held 10 at 0.385. An operator booked 100 at 0.05 and then its opposite, as the manual said to undo it.
`averageCost` became 0.080, and `realized` went from −0.06 to −3.10. The size, the cash and the sum of the two profits were right.

**Cause.** `Positions.adjust` books the opposite as a sale at the moving average, which the first adjustment has already moved.

**Fix.** `admin unadjust` books an undo, which positions and statements treat as a bust. Its id is made from the adjustment's, so the rule that an id is booked once also makes a repeat harmless.
Taking every exact opposite for an undo was rejected, since a transfer back at the same price is a real trade. Deleting the adjustment would have changed earlier statements, and let a late repeat book it again.

**Tests.** `StatementTest`, `PositionCommandsTest`, and `ContractEndsTest` for a repair after a restore.
