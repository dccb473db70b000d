# A scheduled open at Kalshi was seen late

**How it showed.** One of 3,000 markets opened on schedule, and its book appeared 28 s later. A buy meanwhile paid 0.50 elsewhere, where Kalshi offered 0.40.

**Cause.** Kalshi sends no event when `open_time` or `close_time` passes, and each market is read only in its turn, 100 a second.

**Fix.** A market that is past either time is read each second, in place of the routine read, until a read shows the change or is 15 s later. Past its close it counts as paused meanwhile. To close it by the clock alone would end its orders if Kalshi had put the close off and we had missed that.

**Cost.** None in reads. So if thousands open together, they appear at 100 a second.

**Test.** `KalshiFeedTest.aScheduledOpenOrCloseIsSeenWithoutWaitingForTheMarketsTurn`.
