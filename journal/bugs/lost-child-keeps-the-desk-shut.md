# A lost child kept the desk shut after a power cut

**How it showed.** In campaign seeds 921661 and 921671 the desk was still shut a minute after a power cut. Both have too few sessions at a venue, so we first blamed [the search for forgotten shards](refused-search-forgets-a-shard.md). That was wrong: it had ended in 2.5 s in one, and the other needed none.

**Cause.** A shard opens once its venues have listed its children and answered for those that the lists lack. The venue's answers lagged by 1.5 s. A lost child was asked about twice, too early to show it absent, and then counted as stuck.
Stuck children share a quarter of the queries, and go after all others. At that venue's low limit its turn did not come for over 45 s. The list waited 2 s for the answer, and began again. That logic is 0.6.0's.

**Fix.** When a list lacks such a child, its next query goes with the urgent ones. One answer shows it to be absent, and no later list waits for it.

**Test.** `CampaignTest.aLostChildDoesNotKeepTheDeskShut` plays both seeds, which fail without the fix. The case is not scripted, so a change of draws could let them pass by luck.
