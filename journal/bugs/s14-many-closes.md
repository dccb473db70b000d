# One trader's many closes held the shard

**Found by** a model-run tester of stress.

**How it showed.** A trader had 30,000 open orders and 300 closes in one contract, and amended one order a second. Another trader's answers took up to 1.64 s.

**Cause.** Each change of any of the trader's orders woke every close, and each of their decisions walked all those orders several times.

**Fix.** The ledger keeps running totals of unsettled children (`UnsettledChildren`), so no decision walks the orders. `SleepingCloses` wakes a close that has unplaced size when what may be closed changes.
It wakes a placed one only if its venue now holds too little, or another has more room.

**Cost.** Each change of an order updates the totals, once its trader has sent a close. Room that comes free on one venue still wakes the closes on the others, 250 in a turn.

**Test.** `ManyClosesTest`. In the staged case, the slowest of 92 answers took 0.05 s.
