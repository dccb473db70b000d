# Failed WebSocket upgrades kept their places

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** Upgrades with a body, or whose client left at once, never gave their places back, until the trader could open no stream.

**Cause.** A stream ended only on word from Vert.x, which gives none if the channel closes at the wrong moment.

**Fix.** The channel's own close ends the stream.

**Cost.** None.

**Test.** `OrderWebSocketTest.anUpgradeThatNeverEndsGivesItsPlaceBack`.
