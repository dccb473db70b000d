# Beside opposite parts, `close` chose its venue by the alphabet

**Found by** a model-run tester of [the cap by the net position](close-passes-the-net-position.md), which caused it. It was never released.

**How it showed.** With 100 on alder, 100 on birch and −100 on cedar, it sold at alder's 0.40 and not at birch's 0.49. A refusal for one venue also stopped the whole side.

**Cause.** With any opposite part, every order named the first venue by name.

**Fix.** The net position goes first, in orders that name no venue. Each later order names the venue with the best price, and a venue that has nothing to close is left out.

**A fault in that fix.** A second tester held 20 on alder and −10.5 elsewhere. The net position was rounded up to 10, only 9 could fill, and `close` gave up. Beside opposite parts it is now rounded down.

**Tests.** `PositionCommandsTest.besideAnOppositePartTheNetPositionClosesAtTheBestPrice` and `oppositePartsCloseThoughTheNetPositionHasAFraction`.
