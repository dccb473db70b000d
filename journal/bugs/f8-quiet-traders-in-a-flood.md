# Quiet traders were refused beside hundreds of flooders

**Found by** a model-run tester who checked clients' records, with 600 flooders. Quiet traders were refused half of the time.

**Cause.** Nothing counted what a trader had sent. The leader's queue kept half of its room for traders with nothing waiting, which among 600 is nearly everyone.
A front counted only the orders that it let through, and each flooder got about as few through as a quiet trader sent.

**Fix.** Both now count every order that a trader sends, and halve the counts every 2 s (`RecentShares`). A front scales its window by that count.
When the leader's queue is full, the arrival takes the place of the newest order of whoever has sent most, unless it has sent as much itself. The reserved half is gone.

**Cost.** The order is strict. While the others fill the shard by themselves, the busiest trader gets nothing in, where it used to get an even share. Repeats count as sending.
An order can now be shed after a short wait in the queue, and each refusal at the leader looks at up to 128 counts.

The leader sees only what the fronts let through, so a flooder's rare order can look quiet there. It displaces the busiest, never a quieter one. Passing the fronts' counts on was not built.

**Tests.** `OrderQueueTest.aQuietTraderIsNotShedBesideHundredsOfFlooders` and `ThrottleTest.aQuietTraderGetsThroughBesideAnyNumberOfFlooders`. Both failed before, at 600 flooders.

In a tester's flood, seed 1, on 9 cores, the 21 bystanders who tried at most 31 times were refused once in 317 tries. On 5 cores the shard took only 7 orders from a typical flooder, and the eight who tried at most 20 times were refused 11 times in 111.
