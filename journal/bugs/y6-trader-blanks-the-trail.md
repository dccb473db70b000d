# One caller could blank the audit trail for everybody

**Found by** model-run testers of overload and of leads.

**How it showed.** One trader sent under 100 refused submits a second, of 62 KB each, and 24 of another's 40 orders were not in the trail. Callers with no key pushed out the keys that `rescue.key` issued.

**Cause.** The scrubber copied the whole body for each key in it. All callers shared one budget, which was freed only after a whole batch. `rescue.key` counted as no key.

**Fix.** `KeyWords` reads a text once. `AuditBacklog` lets no sender hold more room than is still free, so any number of floods leave room for those who send less. A sender loses its terms before it loses lines. `rescue.key` is a sender of its own.
A fixed share for each trader was rejected: with 1,800 traders it is 18 KB, which one busy bot passes between two writes.

**Cost.** The API's threads take a lock to add a line. It was not timed.

**Test.** `AuditFilesTest.tradersWhoFloodAStalledWriterCostAnotherNeitherALineNorItsTerms` and `AuditedRequestTest.allThatTheRescueKeyDoesIsKeptInItsName`.

**A second way in.** A model-run tester of this fix sent bodies of `%41,`, whose joined words each cost two hashes, and held up the trail's thread until a stop lost others' lines. A text now gets a bounded number of tries, past which its candidates are hidden untried, and the senders take turns. `KeyScrubberTest` and `AuditFilesTest.nobodysLineWaitsForAllOfAnothers` test these.

The first bound, a try for every 16 characters, hid 22 ordinary ids of a batch, as the next tester found. It is now one for every two, so that test's limit on what is left of a dense text rose from 10,000 characters to 31,000. A turn is now 32 KB and not one line, so the other test allows 128 lines ahead, in place of one.
