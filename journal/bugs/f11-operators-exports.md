# Traders' exports locked out the operator's

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** Eight traders with two unread exports each took all 16 places, and the desk's export got 503.

**Cause.** Both kinds shared one pool.

**Fix.** The desk's export has four places of its own.

**Cost.** A router can have 20 exports at once.

**Test.** `OverloadTest.theDesksExportHasPlacesOfItsOwn`.
