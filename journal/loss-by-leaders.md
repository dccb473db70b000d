# The limit on daily loss, worked out by the shards' leaders

This replaces most of [the first design](loss-limit.md).

## The problem
Model-run testers showed eleven bugs on real processes. They had two causes.
Every router valued positions by marks of its own, and any one verdict was final. And the limit's state travelled as edits of the desk: a revision for each breach from each router, and a row for each trader each day.

## The design
- A shard's ledger has a `LossBook`: a mark for each held contract, and each trader's opening profit.
- The leader's `LossKeeper` works in passes. It freezes the positions, looks up the marks, adds up on a worker, and logs what has changed.
- Once a second each router asks each leader for the limited traders' losses, and adds them up. Routers ask on the second, so they share one pass and read all shards at one moment.
- One check's breaches are one change of the desk, in slices of 499.

## Options
Only the chosen ones were built. The rest were ruled out by reasoning.

| Question | Chosen | Not chosen |
|---|---|---|
| Who values positions? | The leader, which looks marks up after it has frozen the positions | Any replica, at the logged marks. A logged mark is up to a second older than a fill, so a purchase after a jump would look like a loss. |
| Who judges? | Still every router | Shard 0's leader alone. That would delete `LastReadings` and `LossFile`, but no breach could be found while shard 0 is away, and limited traders could only close while any shard is. |
| Where are the openings? | In each shard's log, and only those that have changed | In the desk, in slices of 500. That needs shard 0, and 200,000 traders would make 400 revisions a day, each of which has all open orders looked at again. |
| A venue's book is missing | The mark moves only as far as a sure bid or offer forces it | The middle of the other venues. With a spread of 0.05 to 0.55 there, a halt of the tight venue would still stop traders. Freezing the mark would hide any loss for as long as one feed is down. |
| A shard opens its day late | Each position counts from its first sure price | Counting the loss while it was away, but not the gain. The shard cannot tell a fall before the day's start from one after it, so that invents breaches. |
| An adjustment in a contract with no fresh mark | The ledger puts a guess into the opening, and the leader corrects it at the first current mark | The logged mark alone. A contract that nobody held has none. |
| A new start of the day | The setting records its own time, and the day then under way | Working that out from the desk's history, which drops old edits |
| Breaches beyond a slice | Several revisions, one at a time, with each router beginning at another place | One revision. The history keeps at most 500 rows of one, so every shard would copy the whole desk. |

Changes to an opening are logged as differences. So an adjustment that is booked while the worker adds up is not lost, and a leader that dies between two slices leaves nothing to undo.

## What the simulator checks
`LossCheck` used to believe the router's own sum. `TrueLosses` now bounds each trader's loss by the prices in the venues' own books. A sure loss by the venues' records needs a breach, and no breach may be larger than the fills and prices allow.
The campaign's markets are calm and its faults delay reports, so those bounds are wide. `RandomLossesTest` is the exact check. It draws one-sided and empty books, busts, adjustments, results that come venue by venue, a follower with no feeds and restarts, and compares each breach with the venues' records to the millionth.

## Measured
Three routers, two simulated venues and the client shared four cores of an AMD EPYC machine whose other cores were busy. A bystander sent an `ioc` order every 20 ms.

| What | Aim | Measured |
|---|---|---|
| 18,000 traders on two shards breach together: from the fall to the last revision that saves a breach | 5 s | 2.46, 2.43 and 2.25 s, in 37 or 38 revisions |
| The bystander's slowest order meanwhile | 250 ms | 86, 131 and 80 ms, against 18 to 29 ms just before |
| A day begins with 200,000 contracts, eight shards and 1,800 traders who hold one contract: the slowest order | 100 ms | 13 ms in the only run, against 9 ms just before |

Not measured: tens of thousands of held contracts under a limit, 200,000 limited traders, and thousands of breaches while shard 0 is away. The simulator covers that last case with 601.

## The source grew
The limit's own files went from 879 lines to 1,223, and the aim was fewer. The private marks, the routers' counts and their unsaved steps have gone.
But the old code had no rule for an adjustment, a late opening or a changed start of the day. A book in the ledger with a leader's pass to fill it takes 555 lines, where the replicas' read took 135.
`LastReadings` and `LossFile` (216 lines) stay, because a shard that is away must count as it last did through restarts.

## Wrong guesses
- A second round of tests found [four more bugs](bugs/loss-limit-second-round.md) in this design.
- A day that opened within 5 s of its start was taken to have fresh marks. Routers that return at that very moment have the evening's. A new leader now doubts its marks too.
- A shard that was away made every check wait its 500 ms. Only the first does now.
- A replica repeats its stops to every front ten times a second, which was cheap while a stop named one trader. It now sends only those that are new.
