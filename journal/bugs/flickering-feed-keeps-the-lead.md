# A flickering feed kept the lead where it could not trade

**Found by** a model-run tester, as a lead. It was reproduced with real routers in virtual time, and not on separate processes.

**How it showed.** The leader alone was cut from a venue's order port, and that venue's feed fell silent for 400 ms in every second or two. It still led 30 s later. So did a leader that alone heard a feed for only a tenth of the time.

**Cause.** Both counts towards a handover needed 3 s without a break. A silent feed reset the count of failed logons, and one check with equal contact reset the other.

**Fix.** The first count stands still while the feed is silent. The second falls by one for each check with no better replica, so a leader that is outdone for most of the time hands over.
Letting it fall more slowly was rejected: replicas notice a venue's own flicker a moment apart, and that would add up.

**Cost.** A venue that refuses everyone while its feed flickers now costs the same few handovers as with a steady feed. A leader that is outdone for under half of the time still stays.

**Tests.** `OrderPortTest.aFlickeringFeedDoesNotKeepTheLeadAtACutOrderPort` and `aLeaderThatHearsAFeedOnlyNowAndThenHandsOver`. `aFeedThatFlickersForEveryoneMovesNoLead` guards the other side.
