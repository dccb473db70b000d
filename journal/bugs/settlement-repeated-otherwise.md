# A changed settlement passed as a repeat

**Found by** a model-run tester of the operator's tools.

**How it showed.** `admin settle` was run again without `--route`, to take that back. It exited 0, and the order went on to fill.

**Cause.** A repeat was known by its operator and note, and by its fills being among those saved.

**Fix.** It must also give all of the operator's fills, and agree with whether the settlement stopped the order. Anything else gets 409. `route` is not stored, so that is read from the order's stop.

**Test.** `LateFillTest.onlyTheVerySameSettlementPassesAsARepeat`.
