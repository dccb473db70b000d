# A size that could not be read in a list, a reduction or a "not found" closed the session

**Found by** a model-run developer, as what [an earlier fix](unreadable-figures-quarantine-nothing.md) had left. A list follows a logon, so one such entry closed the session again and again, and nothing was quarantined.

**Cause.** The FIX adapter treated these three as malformed messages, because the router checked none of their figures.

**Fix.** The adapter passes on an impossible size, and the session stays.

| Where | What follows |
|---|---|
| "Not found" | It proves nothing, and quarantines the venue as any impossible answer does. So does one that says that something has filled, which used to pass for proof. |
| A reduction | It is not confirmed, so the child is cancelled. |
| A list, from any adapter | The venue is quarantined, and a resting child is asked about. The entry stays in the list without its sizes, so a forgotten child is still noticed and a pull still cancels it. |

`ReportCheck.sound` is public again, as it was in 0.3.0, where an adapter could call it.

**Cost.** Such an entry cannot show a forgotten reduction, or a fill of a child that was given up. The alert names the child. Any malformed field that is not a figure still closes the session.

**Tests.** `DialectTest.soDoSizesInANotFoundAReductionAndAList`, `RepliesTest`, and `AdapterFaultsTest.aChildThatIsListedWithAnImpossibleSizeQuarantinesItsVenueWhichStillTakesCancels`.
