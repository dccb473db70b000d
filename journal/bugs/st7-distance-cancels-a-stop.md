# The limit on distance cancelled a protective stop at its trigger

**Found by** two model-run testers.

**How it showed.** A feed was lost while it bid 0.50. A stop at 0.45 with a limit of 0.38 then triggered at 0.45, and ended as further than 0.10 from the market. And a stop whose limit was further from its stop price than the limit allows was taken with no word, to be cancelled at its trigger.

**Cause.** The trigger dropped a lost feed after 2 s, and the check of distance kept it. Nothing was checked at entry.

**Fix.** Distance is measured from the price that triggered the stop. At entry and at an amendment it is measured from the stop price, or from the market if that is past it.

**Cost.** A stop that would pass only after a gap is refused too. The changelog has the step.

**Test.** `OneMarketTest.aStopsDistanceIsMeasuredFrom…`, and `StopsTest.itsDistanceIsMeasuredFromItsStopAtEntry…`.
