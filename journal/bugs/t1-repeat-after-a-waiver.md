# After a restore and a waiver, a repeat traded twice

**Found by** a model-run tester of the known issues.

**How it showed.** `buy --id hedge-17` filled 100 on alder. A restore forgot it, alder was waived, and the same command filled 100 more on birch. An undated repeat did the same if only alder could have shown the loss.

**Cause.** The leader took a new `Crossvenue-Decided` as proof of a new order, and our clients date every run afresh. It also asked for a date only once a loss had shown.

**Fix.** A plain waiver counts as a possible loss. The command line, the Python client and the console send `Crossvenue-May-Repeat` with any id that they did not just make, and such a submit is refused while lost orders may be unnamed.
`admin waive --nothing-restored` ends that. It speaks only for [the last start](waiver-covers-an-unfinished-restore.md), so saying it after a power cut does not cover an earlier restore. A loss that shows later voids it.

A model-run tester of that fix cut the power of one shard alone, and the statement then covered another shard's earlier restore. A shard that is open when a waiver is given for another now keeps its doubt (`WaiverAcrossShardsTest`).

**Cost.** After a plain waiver, undated submits, resent FIX orders and orders under a user's own id get 504 until the venue lists, or for `retentionDays` if it cannot. The same holds if `retentionDays` is raised so that it reaches back to a loss whose names were dropped.

**Test.** `VenueAwayAtStartTest.afterAPlainWaiverOnlyAnIdThatWasJustMadeEnters` and the three after it, `CommandOutcomeTest.onlyAnIdThatTheCommandMadeIsCalledNew`, `HeldChangeTest.onlyTheFirstUseOfAnIdThatThePageMadeIsCalledNew` and `python/tests/test_ids.py`.
