# Past 250,000 forgotten children, a repeat with a new date traded again

The filter below was never released. [Unknown means lost](../unknown-means-lost.md) replaced it, and its tests. Lists are still read whole.

**How it showed.** After a large loss, the repeat of one of the oldest forgotten orders entered if it had a new `Crossvenue-Decided` and no mark, or came over FIX with no PossResend.

**Cause.** [Two bounds](forgotten-order-trades-again.md) lost its tag. A venue's list skipped ahead after 250,000 forgotten children, and the ledger dropped its oldest tags. Only the client's word was left.

**Fix.** The list is read whole, so the skipping is deleted. The tags that the ledger drops go into a Bloom filter of 8 MiB (`DroppedTags`), and a submit that matches gets 504. The filter can err only by refusing.

| Option | Why not |
|---|---|
| Wait for a waiver past the bound | The operator would have to choose between a week's stop and the same bug. |
| Enter only what says `Crossvenue-May-Repeat: false` | FIX has no such word, and it still rests on the client. |
| Keep every tag in memory | At 16 bytes each, an hour of the big night is 170 MB, in every snapshot. |
| Keep them in the archive | It would refuse no new id. Not built: the archive's copying, trimming and repair know only orders. |

**Cost.** The desk stays closed until every forgotten child is listed, unless the venue is waived. The filter is in the snapshots and the hash of the state for `retentionDays`, but only after such a loss.
By the usual formula, with three hashes, it refuses this share of new ids:

| Orders in it, on one shard | 1 million | 10 million | 30 million | 100 million |
|---|---|---|---|---|
| New ids refused | 1 in 12,000 | 1 in 21 | 40% | 97% |

So a loss of the last size all but stops that shard until `retentionDays` have passed, or are lowered.

**Tests.** `LostHistoryTest.noRepeatOfAnyOfThemTradesAgainThoughItSaysThatItIsNew`, with a bound of 100, and `ForgottenOrdersTest.everyOrderPastTheBoundStaysInDoubtAndFewOthersAre`, with the real one.
