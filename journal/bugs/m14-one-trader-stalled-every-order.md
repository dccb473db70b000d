# M14: changing one of many traders stalled every order

**Found by** model-run tests of 0.6.0. With 100,000 traders, each change of one held every shard's thread for 250 ms.

**Causes.** `Roster` copied its map of traders and rebuilt the index of every key, on each replica and at each front. It also copied the revoked keys, and could walk all traders to find an operator. The state hash then encoded every trader again.

**Fix.** Traders, keys and revoked keys lie in the shared blocks that contracts use, so a change copies one block of each. `OrderedRows` keeps the order in which traders came, which the API's list shows. The roster counts its operators, and the hash follows the rows that changed.

Sorting traders by name would have needed no new class, but would have changed that list's order.

**Test.** `RosterTest.changingOneOfManyTradersCopiesFewOfTheOthers` counts the bytes that three changes allocate: under 1 MB, where it was 57.
On real processes with 40,000 more traders, a bystander's p90 beside a stream of changes was 1.8 times as long as on a small desk.
