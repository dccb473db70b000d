# A replacement from a clock that was set back was undone by an older amendment

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** An engine's clock stepped back 2 s. Its next replacement was saved, and an older amendment that had waited in a paused router was then applied over it.

**Cause.** The replacement looked 2 s old, and that date was stored as certain.

**Fix.** The stored date runs from the SendingTime to the arrival.

**Tests.** `RequestOrderTest.aReplacementFromAClockThatWasSetBackIsNotUndoneByAnOlderOne`.
