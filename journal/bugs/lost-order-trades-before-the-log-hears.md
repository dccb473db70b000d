# A lost order traded again before the log had heard of the archive's gap

**Found by** a model-run developer, reading the code for [the 504 after lost archives](504-for-good-after-lost-archives.md). It was reproduced in virtual time, not on real processes.

**How it showed.** Every archive was lost. A follower took the vouch, and was cut off for a second. The leader then copied past the gap, and took the repeat of a lost order as new.

**Cause.** A leader looks for an accepted loss four times a second. Its archive counted as whole as soon as it had copied, which usually comes half a second after the news, but can come with it.

**Fix.** No replica believes an archive that has gone past a gap until its ledger has that loss (`ArchiveReader.through`). That covers a follower's reads too.

**Cost.** Calls that need the archive wait up to a quarter of a second more after such a vouch.

**Test.** `FinishedOrdersTest.aRepeatOfALostOrderNeitherTradesNorIsDeniedWhileTheLossSpreads`. Three of its four cases failed before.
