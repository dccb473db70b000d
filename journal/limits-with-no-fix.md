# Wrong answers that no router can prevent

Each argument gives two situations in which the routers see the same and should act differently. Only stopping for good would be safe in both.

| Limit | Why no fix exists | What limits the harm |
|---|---|---|
| Most of the routers' clocks are wrong | The routers read the same whether it is noon and their clocks are right, or one o'clock and they are an hour slow. Venues' clocks settle nothing, since they need not agree with anyone's. | No timeout frees size, so nothing overfills or is sent twice. A clock that differs from the others raises an alert. |
| The desk's fee is lower than the venue's | A fee that the venue does not publish is first seen on a fill, which has then happened. Pricing for any possible fee would send nothing. | A published fee is obeyed too. An overcharge raises an alert, and a broken limit quarantines the venue. |
| A child fills after its expiry at the routers' first stall, on a venue that keeps none | Only a router's cancel ends that child. Until a stall begins, the routers see the same whether or not it will come, and during it they do nothing. A stall can outlast any margin, so only never resting there would be safe. | A cancel leaves 100 ms early, and up to 2.5 s sooner [after a stall](bugs/u12-stalling-routers-cancel-late.md). The fill keeps its order's limit and size. `venues` keeps an order to venues that keep expiries. |
| A Kalshi market is paused and reactivated while the router hears nothing | Afterwards its children are cancelled and the market is active, just as after a cancel by hand. Kalshi's reads give no reason for a cancel and no history of a market, and it sends no event again. Its `updated_time` is documented only as that of a change to metadata. So this is now [the rule for every reactivation](kalshi-cancels.md). | The router errs towards not trading: the order ends, with an alert. One read of the pause, or the event that ends it, [is enough](bugs/kalshi-reactivation-ends-orders.md). |
| A venue's `finality` is untrue | Its "not found" is the same message whether or not the child will still arrive. Believing none is what `none` does, and pauses every order with a lost child. | The late fill is booked, and quarantines the venue. |
| An operator's vouch, waiver or settlement is false | Each is asked for only when the proof is out of reach: on a dead disk, or at a venue that does not answer. With nothing to check it against, a true word and a false one look alike. | A vouch turns on the kill switch. A waived venue is checked when it returns. A settled child is still cancelled and asked about, and the venue's fills replace the operator's. |
| A lost adjustment returns after its position has been adjusted again | In one history the later adjustment is the lost one, entered again from memory. In the other it is a new trade. The desk is the same in both, and only the operator knows. | It takes a false vouch. [No adjustment is saved](bugs/w13-repair-and-freed-names.md) before every shard has been compared, and the repair raises an alert. |
| `--nothing-restored` covers a restore that lost power before the shard had a leader | The log is then the backup's, just as if the restore had been followed by one slow start. The statement is false of that start. | [The manual](../docs/lost-history.md#the-wait-after-a-start) says when a start is over. |
| Retired routers are restored from before the cluster grew, and reach none of the added ones | Their disks, files and peers are those of a cluster that never grew and only lost power, which must start with no operator. They now [wait for an operator](long-outages.md), as `RestoredRetiredRoutersTest` shows. | [A changed password](bugs/retired-routers-with-an-old-file.md) keeps them from every venue. Without one, the venues show the loss, and the kill switch goes on. |
| The added routers are cut off from the restored ones, which are reopened | They hear the same from a retired router that is off as from one beyond a partition, and must trade in the first case. [A freeze is no longer such a case](bugs/frozen-added-routers-go-on.md). | It takes an operator's false word, and an unchanged password. [Both sides stop](bugs/two-histories-meet-too-late.md) at the first answer. |
| A request waited in a proxy, and its client sent no time | Its bytes, and when they reach the router, are those of a request that was just sent. Refusing every undated change would break all of 0.3.0's clients. | [`Crossvenue-Decided`](dating-changes.md), which the command line and the console send, and `enterBy`. FIX messages carry their time. |
| A FIX engine's clock is set, and its request is held up or replayed | In one history the clock is 2 s ahead as the engine makes a mass cancel, which waits 2 s in the engine's queue or its link, and the clock is then set right. In the other the clock is always right, and the cancel is made 2 s later and sent at once. The bytes, their arrivals and the answer to every TestRequest are the same. Another sender's order from between must be spared in the first, and ended in the second. Only doubting every mass cancel, and every order after one, is safe in both. | One engine's own requests go by their numbers. A clock that stays set back is [read again](bugs/slow-link-passes-for-a-clock.md). An OrderID names one order for good. |
| `maxShards` is untrue in every router's file | In one history the cluster never had a further shard. In the other it had, a restore forgot it, and the files were lowered or restored too. Disks and files are the same, and only a logon that the files rule out could tell. | [One current file is enough](the-file-bounds-the-shards.md), and Kalshi's lists show every shard. |
| A restore of unmarked folders revives an order that had no child | In one history the stop was cancelled after the backup, and the backup was restored. In the other the power failed as the backup was taken, and the stop must work. No venue heard of either, and disks and clocks are the same. | [A backup carries a mark](bugs/restore-revives-a-cancelled-stop.md). Without it there is an alert, a gap, and past 30 s the wait for `admin reopen`. |
| An order passes a limit that a bust has used up | Until the bust's report arrives, the shard sees the same with and without it. After a pick, that report goes to the contract's old shard, and its word must travel to the new one. Asking the old shard before each order would only move the race. | The old shard [turns the contract's kill switch on](bugs/position-on-two-shards.md), and looks ten times a second. |
| A pull misses a venue that was added while its router was away | That router's disk and file are the same whether or not one was added. A pull is for times with no majority, so no peer need be there to say. It could not log on there anyway, unless its file has the venue, and then it pulls there too. | The report lists each venue that was pulled, and the runbook says to check. |
| New orders trade after a pull whose router has died | If the shard had no child, or was cancelling each itself, the others see the same with and without the pull. | [Older orders wait](possible-pulls.md). Any other pulled child stops the shard, and so does the router's return. |

Other limits have arguments of their own:

- [Children that arrive late, and late fills where no expiry is kept](late-children.md)
- [Early withdrawal from a mass expiry](bugs/d6-early-withdrawal.md)
- [Size behind a lost child, on a venue with no rule against self-trades](bugs/lost-resting-child-hides-a-venue.md)
- [Going back to 0.3.0](going-back-to-an-earlier-release.md)
- [A ClOrdID that is reused before its refusal is known to be read](bugs/refused-name-outlives-its-refusal.md)
- [A pull that only a dead router knows of](possible-pulls.md), also [after an upgrade from 0.1.0](bugs/pull-after-an-upgrade-from-0.1.0.md)

## Limits that follow from our design

Another design could avoid these, so [the known issues](../docs/known-issues.md#bugs-and-limits) list them as limits. The arguments hold only while FIX sessions are kept on shard 0, claims are firm, and a refused ClOrdID may be used again at once.

| Limit | Why this design has no fix | What limits the harm |
|---|---|---|
| Routers that are cut off together from shard 0 keep their FIX sessions | They [hear the same](bugs/sessions-deaf-to-shard-0.md) whether the others are dead or trading. If they are dead, a Logout ends every way to cancel. | No report is lost or wrong. Each comes once the partition ends. |
| Another SenderCompID's order takes a refused ClOrdID | A refused name may be used again at once. The other engine's message may have waited in the network since before the refusal, or have been sent after it. No sequence number orders two engines' messages, and their clocks need not agree. | The refusal claims nothing about other engines, and every session hears of the order. |
| Another firm's size stands exactly where the desk expects its own, or claimed size | The feed and the reports are the same in [each of three pairs of histories](size-in-doubt.md#what-cannot-be-told-apart). To wait in both would cost the order its next best price in the usual one. | A claim lapses after 1.25 round trips and 10 ms. A resting child's size is known at its report, or at the answer to a query. |

The same goes for [cancels after a power cut, with a shard still down](desk-leads.md). They wait because any shard may have saved a key's revocation.

## Overload

These two cost time and no right answer. They stay listed as open bugs.

- **Refusals last until the flooders' queues are empty.** In one history clients make their orders in 15 s, and their queues deliver them over 50 s. In the other they make them over 50 s. Undated orders reach the router alike, and in the second history it has promised to refuse whoever sends most, a steady trader included. Sparing each trader's earlier rate would be another promise. In [the runs](bugs/z1-refusals-outlast-a-flood.md) with all fixes, refusals ended with the last order's first arrival.
- **A first long pause costs an election.** For its first 50 ms, a leader that is paused for 120 ms is as silent as one that has stopped, and the second must be replaced by then. Heartbeats from outside the JVM could tell a collection apart, but not a withheld processor.

## A second reading, for 0.6.0

A model-run reader who wrote none of these arguments checked each item that the known issues listed as unpreventable. Nothing was run. Those that were moved are now among the limits in rare cases.

| Item | Verdict |
|---|---|
| A lost child on a `none` venue, and the size behind it | Both hold. |
| Late fills where no expiry is kept, and early withdrawal | They hold. Under a message limit, a crowd's cancels must be early or late. |
| Wrong clocks, fees or `finality`, and an operator's false word | They hold. |
| A lost adjustment that returns | It holds, since either choice is wrong in one history. Booking it, where its id is unused, is our choice. |
| A forgotten order's repeat | It holds at a waived venue, and its outdated row is mended. The bound of 250,000 names is ours, so that part was moved. |
| A pull misses a new venue | It holds. |
| A pull is forgotten halfway through a venue, or with a spare | Moved. [The journal](possible-pulls.md) lists both, and does not argue that no fix exists. |
| Restored retired routers | It holds. |
| A move's hold after an unseen fill | Moved. [The argument](what-a-move-holds.md) needs holds, and a router without them has no such limit. |
| A stall delays a lease's lapse | Moved. Forgiving the stall is a choice, and no argument was given. |
| A request that waited in a proxy | It holds. |
| A held-up FIX request looks new | Moved. The only argument is for cancels, and stands among the limits of our design. |
