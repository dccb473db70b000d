# B7: FIX cancels were dropped with their connection

**Found by** a model-run first pass over all parts, and a model-run tester of the clients.

**How it showed.** Ten orders, each with its cancel behind it, and then a close: the orders were entered, and stayed.

**Cause.** Every task of a session, a cancel's turn and its retries too, ran only while the session was open.

**Fix.** A closing session hands its unanswered cancels to `LeftCancels`. Each waits for the session's calls to end, finds its order or keeps it out with a tombstone, and is repeated until a leader answers.

**Tests.** In `RequestOrderTest`: `cancelsBehindTheirOrdersOutliveTheConnection`, `aCancelOfUnknownOutcomeIsRepeatedAfterItsConnectionHasClosed` and `anOrderOfUnknownOutcomeDoesNotOutliveTheCancelThatWasLeftBehindIt`.
