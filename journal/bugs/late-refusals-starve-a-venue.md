# Late reports of refusals kept orders from a venue that had recovered

**Found by** the audit, in seed 9103 of `sick-venue`.

**How it showed.** Orders passed over dogwood's better prices three to four seconds after its stall had ended. Its record shows about 350 children a second just after the stall, and almost none two seconds later.

**Cause.** When the stall ended, the venue read its backlog at once and refused 232 messages for their rate. A few of those reports came two to three seconds late. Each was taken for a new refusal, and halved the learned limit again.

**Fix.** A refusal is dated by the venue's own time. One that was made before the last cut, or within a round trip of it, cuts nothing.

**What stays.** Any reply ends a venue's silence, even a late one from before the stall. That is why so large a backlog built up.

**Test.** `SickVenueTest.refusalsThatAreReportedLateDoNotKeepOrdersFromAVenueThatHasRecovered`.

**A second bug in the same burst.** In seed 8106 one of the refused messages was a cancel. Nothing was sent about that child for 3.6 s, and it filled 3.1 s after its expiry.
A refused cancel was repeated only after a query, whose time follows the recent trips, and those had probably grown with the stall. A cancel that is refused for its rate is now queued again at once.
`SickVenueTest.aCancelThatIsRefusedForItsRateGoesAgainAsSoonAsThereIsRoom` shows it.
