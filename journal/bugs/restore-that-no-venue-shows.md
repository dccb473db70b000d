# FIX hid the gap of a restore that no venue can show

**Found by** a model-run tester of streams.

**How it showed.** A restore lost a bid that had no child, so no loss was declared. The engine's next Logon got no News, and the bid still looked open. Nor was an engine told whose Logon reset a session that was itself lost.

**Cause.** The session's cursor is restored with the log. Every term skips versions, so from that cursor the restore looks like an election. A lost session that resets looks like a new one.

**Fix.** No router can tell such a restore from a power cut, but the log records every start with no witness. A FIX session is told of a gap if its cursor is from before one (`Front.ReadersPast`).
A session with no checkpoint is told if there has been any but the cluster's first, at each Logon until it has confirmed a catch-up. A WebSocket's reader keeps its own cursor, which shows a restore exactly, so a power cut is no gap for it.

**Cost.** After a power cut of most routers, every engine gets a needless News for each shard, and so does each new SenderCompID from then on. A restore of folders from before the first start still shows only if a venue lists a child.

**Test.** `StreamGapTest.alsoIfTheLostOrderHadNoChild` and `GapNewsTest.afterARestoreSoIsOneThatResetsUntilItHasReadThat`.
