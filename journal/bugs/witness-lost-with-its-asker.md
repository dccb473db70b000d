# A process that died while fetching its witness lost it

**Found by** a reading of the code, and then shown in virtual time.

**How it showed.** With one router away, another was rebooted as planned, and crashed just after it had asked for its witness. The shard then waited for the third router. No data was lost.

**Cause.** The keeper answers only the name that first asked, and that name died with the process.

**Fix.** The name is noted beside the witness, and deleted before an answer is used. [The proof](../planned-stops.md#why-it-is-sound) holds as before. A second reboot in that moment still loses the witness, as any unplanned one does.

**Cost.** One small file in memory during a recovery.

**Test.** `RebootTest.soIsOneWhoseAskerDies` kills the process at each of 200 steps, and then checks that an old disk does not vote.
