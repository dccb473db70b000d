# A burst on one shard paid more than it had to

**Found by** a model-run tester of routing.

**How it showed.** Four shards shared 60 messages a second. Of 150 orders in one contract, a third paid 10 cents more, though the cheap venue could have served all in half of their time.

**Cause.** The queue for a venue was bounded by the shard's equal part of the limit, although idle shards pass theirs on.

**Fix.** As many orders wait as the whole limit could serve. A shard counts on its own part, and on the rate at which the others are passing theirs on, which `BorrowedRate` measures. Further orders wait only while the other venues could still serve them, since the rest may never come. Colleagues step aside by the whole limit too. Early withdrawals still go by the shard's own part, because a late one would break a promise.

That rate is unknown when a burst begins. So each shortage starts from the whole limit, and that guess fades with a time constant of 250 ms.

**What failed.** We first counted on the other venues' whole limits too, while they had messages unspent. A model-run tester of prices showed that all shards then count on the same messages: up to 30 of 700 orders filled nothing. The time that another venue needs now goes by the shard's own part. With no measured rate, 25 of 150 orders then paid more if that venue was as tight.

**Cost.** When every shard is pressed, orders that used to take the next best price at once now wait first, for up to their time. If the other shards become pressed late in a wait, and the next best venue is tight too, it may no longer have the time to serve every order.

**Test.** `SharedLimitTest`.
