# A FIX connection that was taken over still traded on other shards

**Found by** a model-run tester of the traders' clients.

**How it showed.** An engine's link was cut with an order on it. It logged on elsewhere, and its mass cancel was confirmed. The link healed, and the order filled 100 on shard 1.

**Cause.** A Logon raised its epoch on shard 0 alone. The others learnt it only from an order, a replacement or a question, and a mass cancel carried none.

**Fix.** A Logon is answered once every shard has its epoch, or after 2 s, and the router keeps trying the rest (`EpochDelivery`). A mass cancel's command raises the epoch, even as a repeat.
A connection that is known to be taken over passes on no order. We first ended it at once, but that dropped its held-up cancels, which `UnknownNameTest` rightly forbids.

**Cost.** A Logon takes a second round of commits, and up to 2 s more while a shard elects a leader.

**Test.** `EpochsAcrossShardsTest` and `MassCancelOrderTest.aConnectionThatIsKnownToHaveBeenTakenOverPassesOnOnlyCancels`.
