# Without shard 0, a refused replacement held up later ones

**Found by** a model-run tester, as a lead.

**How it showed.** In a test: with shard 0 away, a replacement with the wrong Side was followed by one that cut the size to 10. The order stayed at 200 until shard 0 was back.

**Cause.** A refusal waits until shard 0 has saved its name, and kept its order's turn meanwhile.

**Fix.** A refusal that no retry could change gives up its turn, and only its telling is tried again. A replacement with the same ClOrdID still waits, or it could be saved just before that id is refused.
One that is refused for its rate or for want of a leader keeps its turn, since it may yet be taken and later ones would fare no better.

**Cost.** The refusal may come after the reports of later requests.

**Tests.** `RefusedNameTest.aRefusalThatWaitsForShard0HoldsUpNoLaterReplacement` and the one after it.
