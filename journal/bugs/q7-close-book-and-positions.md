# The console showed what could not be traded, and left results out

**Found by** a model-run tester.

**How it showed.** Close previewed a fill on a killed or closed contract, and never said what price it got, or why nothing traded. A killed venue's levels looked tradable. Positions had no total, and sorted as C1, C10, C2.

**Cause.** A book holds what venues show, whatever the desk may do, and only the banner knew the kill switches.

**Fix.** The book and Close use the banner's switches, and Close also reads the contract's state. Its report has each side's average net price and the reason that it stopped, and stays under the positions once the dialog has gone. Positions have a total, and sort by number within a page. Pages of 1,000 are still cut in the router's order.

**Tests.** `ClosePositionTest` and `PositionsPageTest.positionsAreInNaturalOrderAndHaveATotal`.
