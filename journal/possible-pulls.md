# A pull that only a dead router knows of

**The problem.** A pull happens outside the log. If its router dies, the others notice it only by a cancel that the log lacks. An order whose child was already being recalled, or that had none, rested again and filled.

**The rule.** After a loss of the majority, orders from before it send nothing until a pull is ruled out. They pause as `possible-pull`. New orders trade. Any of these rules it out:

| Sign | Why it is enough |
|---|---|
| Every router is in touch, and none has a kill request waiting. | A router keeps that request on disk, and tells of it with its clock's readings. |
| A venue shows a child live that it had acknowledged before the majority returned. | A pull that was complete left none. An order whose own child was cancelled meanwhile needs this sign from that child's venue. |
| An operator runs `admin unkill desk`. | Only an operator pulls. |

So a desk with resting children goes on after one list, with no operator. The doubt is in the log (`PossiblePull`), and outlasts a change of leader. Each outage has its own. At first a second outage only extended the first one's doubt, and a model-run tester showed that this froze orders whose children were live.

**Noticing the outage.** A quiet shard logs nothing for ten seconds, so a gap in the log shows nothing. Each replica instead notes that it has started, or has known no leader for 3 s, which covers pauses too (`OutageWatch`). It forgets that once it follows a leader that has committed an entry of its own.

**Options that were rejected.**

- *Special ids for a pull's cancels.* Kalshi has nowhere to carry one, and they show nothing for an order with no child.
- *Take any cancel from the outage for unlogged.* That stops the desk and cancels every order whenever one move was under way, which on a busy desk is always.
- *Refuse new orders too.* A desk that only takes has no child to show, so it would need an operator whenever two routers of three came back.

**What is left.** No kill is saved, so new orders trade until the router returns, and the pull's report says so. A router that returns with an empty disk has forgotten its pull, and counts as having made none. `aPullOutlivesItsRoutersDisk` shows that, and is marked as expected to fail.
