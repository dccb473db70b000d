# Orders before a gap that 0.3.0 had accepted were still not copied

**Found by** a model-run tester of moves and upgrades. After `--accept-loss` on 0.3.0 and an upgrade, replacing the machines dropped all 20 orders from before the gap, and a repeat traded again.

**Cause.** [The earlier fix](bug-orders-before-a-gap-not-copied.md) goes by a store's mark of the gap. On 0.3.0 only the store that took the vouch had one. The others had skipped ahead, as they do for retention.

**Fix.** A store that skipped to exactly where the ledger's declared loss ends now marks that as a gap. The ledger's word is used and not a peer's, since the one marked store may be the first to go.

**Cost.** None.

**Test.** `ShardArchiveTest.soDoThoseBeforeAGapThatAnEarlierReleaseSkipped`.
