# Each change of leader began a dead bot's lease again

**Found by** a model-run tester who checked records against the promises.

**How it showed.** While one venue was in trouble, the routers kept handing the lead on. Six orders under a lease of 30 s filled 100 s after its last renewal.

**Cause.** Every leader gave each lease its whole length.

**Fix.** A leader logs for how long it has served without a renewal of an inherited lease, and the next one gives only the rest. A lease's first renewal under each leader is logged, and is answered once that has committed.
The silence before the first change is still lost, as are each leader's first half second and up to a fifth of its time.

**Cost.** After each change of leader, one entry for each lease, and a few dozen more at most while a bot stays silent. It was not timed.

**Test.** `LeaseTest.leadersThatKeepChangingKeepALiveBotsOrdersAndNotADeadOnes`. In one run of the tester's script, the orders were cancelled after 46 s and 14 changes of leader.
