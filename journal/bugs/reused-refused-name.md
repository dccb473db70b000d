# A cancel of a held-up order ended an older one

**Found by** a model-run tester of the fix to [refused names](refused-name-in-a-later-session.md).

**How it showed.** Replacement `b` of order `a` was refused. The trader then sent a new order `b` to a paused router, and cancelled `b` from a second engine. Order `a` was cancelled. A replacement would have amended it.

**Cause.** A refused ClOrdID meant its old order in every session, whatever the trader knew.

**What cannot be done.** The router that gets the cancel sees the same bytes whether or not a new `b` is held up elsewhere. So each kind of request must have one meaning, and we weighed three rules.

| Rule | Why not |
|---|---|
| Reject every order that takes a refused ClOrdID | Each new order would have to ask shard 0, and the cancel would still end `a`. |
| A refused name serves only its own session, or only its own SenderCompID | FIX tells an engine to name its last request that it has not seen refused. One that fails over before it reads the refusal would have a right cancel refused, and its order would trade. |
| It serves others only until its refusal has been read | Chosen. Only a trader who knows of the refusal can use the name again, and FIX no longer lets that trader mean the old order by it. |

**Fix.** A TestRequest follows each refusal. Once it is answered, shard 0 notes which SenderCompID has read it. Another engine's request for that name then changes no order, and gets reason 0 with the old order's id.
A cancel still keeps the held order out.

For the engine that was refused, the name means what it last used it for. Its router sees a new order first: in the same session, in the replay of a gap, or among the requests that it must resend after a reset.

**What stays.** The old order is still the one that is cancelled if the router stops between the refusal and saving that it was read, or if that engine cancels an order which it did not resend, or which another engine sent.
Each of these looks exactly like a right cancel of the old order, and of the two mistakes, a cancel is the one that trades nothing. The report names the order that ended.
These cases are marked in `ReusedNameTest`. A replacement [can no longer raise](refused-name-meant-two-orders.md) the old order from another session.

**Cost.** A TestRequest and a second commit for a refusal, which refusals close together share.

**Also mended.** `OrderFinder` had three chains of fallbacks, and now has one list of steps. One of the three called a refused name unknown without keeping out the held order that it stood for.
A cancel that was refused as a session's 10,001st request left no name, and one that found no leader left none for a later session.

**Tests.** In `RefusedNameTest`: `anotherEnginesRequestForAHeldOrderThatWasGivenARefusedNameSparesTheOldOrder` and those after it.

**Since then** a refused name [serves only its own session, until the refusal is read](refused-name-outlives-its-refusal.md). The tests have changed with it, and none is marked.
