# At a very low message limit, one cancel can leave late

**Found by** a model-run reader of changed checks, who ran the test of [bursts of short quotes](short-quotes-outrun-their-cancels.md) at limits of 1 to 9 messages a second. **It is open.**

**How it shows.** On a venue that keeps no expiries, one child of a burst is not yet cancelled when its order expires. Of 28 bursts at each limit, that happened in 16 at one message a second, in 3 at three and in 2 at five.
None was late at the other limits, and no burst had more than one late child. The limit that counts is the shard's part of the venue's.

**Cause.** Only one burst was traced, at five a second. A routine query left 100 ms before the expiry, just as two cancels fell due, and the second cancel left 20 ms after the expiry. Queries leave a share of the burst unspent, which at such limits is about one message.
At one message a second, `ReservedCancels` also admits one child however short its life, though the next message is a second away.

**Fix.** None was tried. Routine queries could wait while a reserved cancel is due within the time that a message takes to come back.

**Test.** `EarlyWithdrawalsTest.norAtTheLowestLimits`, which is marked.
