# A new start of the day forgot the day's loss

**Found by** a model-run tester, on real processes.

**How it showed.** A trader had lost $42 of $50 when an operator moved the day's start. It then lost $30 more, and traded on. Also, a broker could be given a limit that never applied.

**Cause.** A count began again whenever it was older than the day's start, by the newest setting.

**Fix.** The setting records when it was made, and the day that was under way lasts until the new start next comes. A broker's `dailyLoss` is refused. See [the design](../loss-by-leaders.md).

**Cost.** That one day can last up to 48 hours.

**Tests.** `LossLimitTest.aNewStartOfTheDayForgetsNoLoss` and `TradingDaysTest`.
