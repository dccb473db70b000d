# An amendment that was refused with 409 was taken later

**Found by** a model-run tester of the clients.

**How it showed.** With 1,000 amendments waiting, a repeat got 409, and `amend` called that final. The first copy, held in a proxy, arrived once there was room, and bought 5,000.

**Cause.** That 409 depended on the moment, and nothing remembered it.

**Fix.** Every 409 for an open order spends its `amendId` in the log. Answering 429 instead would have changed a documented status.

At first each such id was kept as a hash, so a quoter who went on through a long halt used up the 100,000 and locked the order. A second tester found that. Past 1,000 hashes, rising ids now go into a range (`AmendingTest`).

**Cost.** A client that tries again after that 409 needs a new `amendId`.

**Test.** `LastWordTest.noCopyOfAnAmendmentThatFoundTooManyWaitingIsTakenOnceThereIsRoom`.
