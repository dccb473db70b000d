# A clock that was set back misordered a replay

**Found by** a reading of the code.

**How it showed.** In a test, a replayed order passed the mass cancel that followed it. A replayed mass cancel, or a cancel with no OrderID, ended a later order.

**Cause.** Where an engine's times contradicted its numbers, the times won, since a standby may use the same numbers.

**Fix.** On one connection the numbers win. Otherwise it is a doubt: the order is refused, or the cancel spares it and says so.

**Cost.** A replayed mass cancel gets 531 = 0 if its trader has over 4,000 open orders from the five minutes before it on one shard. It still ends them.

**Test.** `MassCancelOrderTest.aClockThatIsSetBackInAReplaySparesNoEarlierOrderAndEndsNoLaterOne` and `HeldChangeTest.aReplayedCancelSparesALaterOrderWhateverThatOnesClockSays`.
