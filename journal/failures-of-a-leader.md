# What a throw in a leader ends

**The problem.** Any throw on a shard's thread halted the process. A leader's work follows from the log, so a bug that one saved order trips halted each leader in turn, and again after every restart. A close of a fraction did that in two seconds.

**The rule.** A planner's failure ends its order. A leader's failure ends its term. Only a failure of the committed ledger or the log ends the process.

| Where it throws | What follows |
|---|---|
| `OrderPlanner.plan`, which changes nothing | The order is stopped as `router-error`, with an alert. The term goes on. |
| Any other work of a leader: calls, timers, sliced jobs, reports, books, archive reads | `TermGuard` runs nothing more of the term, unlogged commands are dropped, and the replica steps down. |
| A standby | It is replaced after 100 ms. |

`LeaderFailures` remembers, on each replica, the innermost order that was being worked on. Each failure makes that replica's next leader do less for it:

1. It stops the order first. A new order with that key is accepted and stopped, so repeats of a submit cause no more elections.
2. It keeps the order out of routing, and only cancels its children and books their reports.
3. It drops those reports too, and an operator settles the children.

**Options that were rejected.**

- *Pause the order.* Its children would go on resting.
- *Carry on after any throw.* `Proposals.propose` applies a command before it records it, so the leader's ledger may be ahead of its log.
- *Log the blame.* The failed leader may log nothing. Keeping it in memory costs up to one election for each replica and step.
- *Remember the order's number.* An order that was never logged gives its number to another.

**What is left.** A throw that belongs to no order, and recurs, makes leaders step down in turn. The processes live, and serve reads and pulls. Many orders that each trip a bug outside the planner cost elections for each.

**Tests still fail on a throw.** A simulated process halts as before, unless the test sets `World.survivesBugs`.
