# A list that showed a given-up child was ignored

**Found by** reading, as a lead beside the bugs of children and venues. It was then reproduced with real routers in virtual time, and not on separate processes.

**How it showed.** A venue whose `finality` is untrue took a child after the router had given it up, and its reports were lost. The venue's lists showed the fill, and the router never booked it.

**Cause.** `VenueAudit` only asked whether the ledger knew each listed child.

**Fix.** A child that ended as lost or never sent, and is listed as open or with fills, counts as that report. The venue is quarantined, and the child is cancelled and read.
The archive is not read for this term's ended children, so the gateway remembers the last 10,000 that it gave up. A child that its venue ended is left alone, since a list may be older than that end.

**Test.** `LateFillTest.aChildThatWasGivenUpAndTradedUnreportedIsFoundInItsVenuesList`.
