# While Kalshi's reads were slow, its halts went unnoticed

**Found by** a model-run tester of the connectors.

**How it showed.** With each read 1.2 s late, the end of a halt was missed, and a buy paid 0.50 for 0.40. A missed halt got two sound listings barred as crossed.

**Cause.** The status was read each second, and only the answer to the latest read was heard.

**Fix.** Any answer is heard that is newer than the last one heard.

**Cost.** None.

**Test.** `KalshiFeedTest.aHaltAndItsEndAreHeardThoughEachReadTakesOverASecond`.
