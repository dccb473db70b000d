# Retiring a waived venue held every earlier order

**Found by** a model-run tester of restores, before the release.

**How it showed.** After a power cut, a plain waiver and that venue's retirement, a stop that allowed only another venue triggered and sold nothing. `--nothing-restored` released it, but only until the next power cut.

**Cause.** The log said that some venue would never list, but not which. An operator's later word only masked that, and the next start dropped the mask.

**Fix.** `Unlisted` names its venue, and holds only the orders that allow it. Each start cuts that doubt down to what the start inherits, so an operator's word lasts.

**Cost.** One number for each such venue. An entry of an earlier release names no venue, so it still holds every order from before it.

**Tests.** In `VenueAwayAtStartTest`: `retiringAWaivedVenueHoldsOnlyTheOrdersThatAllowedIt` and `whatWasSaidAfterTheRetirementOutlastsTheNextPowerCut`.
