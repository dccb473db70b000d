# A child that had been given up was live

**Found** once, in a run of 0.6.0 on overloaded cores. The routers quarantined cedar: it "reported it live, with 0 filled, after it had ended with 0". The child's size had been freed, so its order could have overfilled.

**Cause.** It was the simulated venue's fault. `Engine` checked the child's last time of entry at one reading of its clock, and dated the entry at a later one. If its thread stalled between them, the child entered after its deadline.
Cedar's status answers lag by 10 ms, so one of them could then say "not found" as of a time after the deadline and before the entry. The router rightly took that as final. The run's records were not examined, so this is the only cause that we could find and stage, and not one that was observed there.

The same gap let a child trade after its expiry on a venue that promises to keep expiries, both on arrival and at rest.

**Why it was not the router.** The ledger raises that alert with nothing filled only if a `LOST` or `ABANDONED` child is reported as working. These are all the ways to either state:

| Way | Why it is safe |
|---|---|
| "Not found" on a `deadline` venue | It compares two times of the venue's: the answer's as-of time, and the deadline that the intent stores and the child carries. The router's estimate of the venue's clock chooses the deadline, and proves nothing. |
| "Not found" on an `ordered` venue | Only an answer to a query that left after the child counts. The child must have left under that finality, and cedar never had it. |
| Never sent | The gateway either writes a child or abandons it, once, and only if it proposed that child. A successor only asks. |
| An operator's settlement | It is a person's word. |
| A trimmed child that a report brings back | It had been settled before, in one of the other ways or by its venue. |

A fence, a list that lacks the child, and a child that is marked absent free no size.

**Fix.** `VenueClock.atOneInstant` holds the venue's clock while it handles one message, or matches one order of another firm. Its record uses the same reading.
The clock is not held for a whole turn of the thread, since a message that waits behind a stall must still miss its deadline.

**Tests.** `StalledVenueTest` stalls the venue before each reading of its clock in turn. Its three tests failed before the fix. Campaigns now [stall venues and routers at their clocks](../clock-stalls.md) too.
