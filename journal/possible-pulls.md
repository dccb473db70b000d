# A pull that only a dead router knows of

This was the rule of 0.6.0. [Waiting after a long outage](long-outages.md) has replaced it.

**The problem.** A pull happens outside the log. If its router dies, the others notice it only by a cancel that the log lacks. An order whose child was already being recalled, or that had none, rested again and filled.

**The rule.** After a loss of the majority, orders from before it send nothing until a pull is ruled out. They pause as `possible-pull`. New orders trade. Any of these rules it out:

| Sign | Why it is enough |
|---|---|
| Every data folder from before the outage is in touch, and none has a kill request waiting. | A router keeps that request on disk, and tells of it with its clock's readings. |
| A venue shows a child live that it had acknowledged before the majority returned. | A pull that cleared that venue left none. The sign frees the orders that rested there. An order that rested nowhere needs it from each venue that it may use. An order whose own child was cancelled meanwhile needs this sign from that child's venue. |
| An operator runs `admin unkill desk`. | Only an operator pulls. |

So a desk with resting children goes on after one list, with no operator. The doubt is in the log (`PossiblePull`), and outlasts a change of leader. Each outage has its own. At first a second outage only extended the first one's doubt, and a model-run tester showed that this froze orders whose children were live.

**Noticing the outage.** A quiet shard logs nothing for ten seconds, so a gap in the log shows nothing. Each replica instead notes that it has started, or that for 3 s no leader with a majority has answered it (`OutageWatch`). It forgets that once a leader says that it has dealt with any outage. At first a follower went by whom it believed to lead. A model-run tester showed that its own pause then passed for an outage. It still did if the leader died at that moment, so [any replica that saw no outage now says so](bugs/pause-passes-for-an-outage.md).

**Options that were rejected.**

- *Special ids for a pull's cancels.* Kalshi has nowhere to carry one, and they show nothing for an order with no child.
- *Take any cancel from the outage for unlogged.* That stops the desk and cancels every order whenever one move was under way, which on a busy desk is always.
- *Refuse new orders too.* A desk that only takes has no child to show, so it would need an operator whenever two routers of three came back.

**Whose word counts.** At first any router of the placement could say that it had made no pull, even on an empty disk, and a retired one was not asked. Now the log holds each router's seat, which is new for a folder that began empty, as of the last time that all were in touch. A doubt keeps that list, and only those folders can end it.
Comparing a folder's age with the outage's start needs no entry, but one slow clock would then decide.
The kill request is also noted beside the witnesses, so with no reboot it outlasts an empty, old, full or hung disk. With a lasting witness it outlasts a reboot too. A file with a random name tells an operator's deletion of the request from an old disk. The bare folder did that at first, but a backup can hold one too.
A folder with a new peer address has a new seat, and so cannot end a doubt. That costs an operator's word after a full restart, but such a folder may be the puller's backup on a new machine. Its peers see the same in both cases, so trusting it would trade a pause for a forgotten pull. A marked test shows the pause.
A router that is not in use counts too, if it was running before the outage.

## What is left

`PullOutlivesItsRouterTest` has a marked test for each of the first two.

- *New orders trade until the router returns.* Holding them too was built. It stopped the desk in five tests of other promises, such as a power cut that also costs a disk. With no child at a venue, the other two routers see the same with and without a pull, and without one they are promised to trade.
  Only the venues hear from both sides, and the only mark that a pull could leave on all of them is an order. That order would be in no log, and could fill.
- *A router that returns rebooted, on a copy of its disk from before the pull,* looks just like one that lost power. So does one whose disk could not be written. With no second device, nothing on that machine remembers the pull, and no peer ever heard of it.
  Distrusting every rebooted router was built, as a seat for each boot. The marked test passed, but a sound router that had rebooted could no longer end a doubt. After each power cut, orders with no live child would wait for an operator, so it was taken out.
  A counter on each disk that the log follows would show most old copies, but not one from just before the outage. It was not built.
- *A spare router that is first started during the outage,* pulls and dies is known to no other.
- *A pull that died in the middle of a venue* leaves a live child there, which frees an order whose cancel was already logged. That pull never reported the venue as clear.
