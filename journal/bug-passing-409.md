# An amendment that was refused with 409 was taken later

**Found by** a model-run tester of the clients.

**How it showed.** With 1,000 amendments waiting, a repeat got 409, and `amend` called that final. The first copy, held in a proxy, arrived once there was room, and bought 5,000.

**Cause.** That 409 depended on the moment, and nothing remembered it.

**Fix.** Every 409 for an open order spends its `amendId` in the log. Answering 429 instead would have changed a documented status.

**Cost.** A client that tries again after that 409 needs a new `amendId`.

**Test.** `LastWordTest.noCopyOfAnAmendmentThatFoundTooManyWaitingIsTakenOnceThereIsRoom`.
