# B5: a refused FIX replacement was applied after all

**Found by** a model-run first pass over all parts, and a model-run tester of the clients.

**How it showed.** A paused router woke with a replacement that another had refused, and applied it over a newer one. With no fault, one that was refused unseen and resent after a reset did the same.

**Cause.** A replacement had no date, and its refusal bound only the session's own replays.

**Fix.** There are three parts.

- A replacement is dated by its first SendingTime, put on the cluster's clock by the quickest recent message of its session (`TraderClock`). The leader refuses it if a later amendment is saved.
  The moment of reading, which HTTP uses, would have missed a replay and a link that holds bytes.
- If another copy may exist, a tombstone is saved under the replacement's ClOrdID before it is refused.
- One with PossResend has no first SendingTime. It is taken only if it is known to follow the order's last amendment: by OrigClOrdID, by the order of resending, or by an old TransactTime (`ResentReplacements`).
  Storing refused ClOrdIDs with the session would have been exact, but fails for an engine that comes back under another SenderCompID, and makes every refusal wait for shard 0.

That last check is made at the front. An old connection that saves a later replacement between that check and the leader's is not seen; the window is one round trip, and it was not staged.

**Cost.** An engine that always names the first ClOrdID, and stamps TransactTime anew, has a resent replacement refused once the order has any amendment. It is told to send a new one.

**Tests.** In `RequestOrderTest`: `aReplacementThatWasHeldUpUndoesNoLaterOne`, `aReplacementThatWasRefusedStaysRefusedWhenAnEarlierCopyTurnsUp`, `aRefusalAfterAnUnansweredAttemptKeepsThatAttemptOut` and
`aResentReplacementThatWasRefusedUnseenUndoesNoLaterOne`. On a cluster: `TombstoneTest.aTombstoneKeepsOutTheCopiesOfAReplacementAndLetsALaterOneIn`.
