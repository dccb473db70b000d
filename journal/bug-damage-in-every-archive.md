# Damage in every archive gives up all of them (open)

**Found by** a model-run tester of [the checks of archives](bug-unseen-damage-in-an-archive.md). It flipped one byte in each of three archives, at different places. All three routers stopped and set their archives aside,
and the shard asked for `--accept-loss`, though two good copies of every block remained. With two damaged archives nothing was lost.

**Cause.** A damaged archive is given up whole. The first replica's copy then runs each peer into its own bad block. Damage on a majority is outside the promises, but before the checks it cost only the reads of those blocks, until a machine was replaced.

**Not tried.** A replica could keep its damaged archive until a whole one exists, and refuse only the pages that it cannot read. The copier already changes source when one fails.
That needs damage to stop being a reason to halt. The three `archive.damaged` folders are kept, and the manual says not to delete them.

**Test.** `ScrubTest.damageInEveryArchiveLeavesOneToCopyFrom` is expected to fail.
