# A dropped venue session triggered a stop whose price never came

**Found by** a model-run tester.

**How it showed.** Other firms bid 100 at 0.50, and a colleague 100 behind them. The venue cancelled the child when its session dropped, the level fell to 100, and a sell stop at 0.45 triggered.

**Cause.** The fall was laid to the firms that were ahead in the queue, so the rest passed for the desk's.

**Fix.** `LoneLevels`. A level that falls to just the desk's size, or that a new leader inherits, is the desk's only once its venue has confirmed the oldest eight children as of a later time. A stop that this holds back has them asked about.

**Cost.** Up to eight queries for a level every 500 ms, and only while a reached stop waits. With no session at that venue, the stop waits until there is one or the level goes. A limit on that wait would bring this bug back for longer outages, and a trigger cannot be undone.

**Test.** `OneMarketTest`: `aLevelThatFallsToTheDesksSize…` and `aStopThatOnlyTheDesksBidHoldsBack…`.
