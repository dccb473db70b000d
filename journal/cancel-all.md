# Cancel all, and cancel by the trader's own id

**Problem.** In a trial of 0.4.0, a bot needed 14 calls to list and cancel 1,200 orders, and an order that was still on its way survived them. To cancel a submit whose outcome was unknown,
it had to repeat that submit first, which could enter it.

## Which orders a cancel-all covers

Three things must hold together. An order that was acknowledged before the cancel goes. A submit that was decided before it and arrives later stays out.
A cancel that is repeated or held up spares later orders, even on a shard that never saw its first attempt. The losers fell to counter-examples, and were not built.

| Option | Why not |
|---|---|
| List the orders at the front, and cancel each | It misses submits in flight, and dies with its router. 60,000 orders would be 60,000 calls. |
| Every order that is open when the cancel is applied | A shard that was down gets only the repeat, and cancels the bot's new quotes. |
| Orders that entered before the cancel's date | A submit that was decided earlier, and entered while the cancel was held up, survives. |
| The same, plus the 30 s that a submit may wait | It cancels 30 s of later orders. |
| Each order keeps the time at which it was decided | Chosen. It is stored as a difference from the time of entry, behind a new flag. |

The cancel is one log entry for each shard. It adds a sweep to those of the kill switches, so it has their pace, their nearest-first search and their survival of a failover, and it leaves a bar for five minutes.
The bar keeps earlier submits out, and recognises a repeat by its source: the `Crossvenue-Decided` value, or the connection and the place on it.

Dates err, so each doubt is settled towards cancelling. An order that is in the ledger is spared only if it was decided over 150 ms after the cancel. A submit is barred even if it is dated up to 10 ms after it.
That would refuse a quoter who sends new orders as soon as the 202 comes, so the 202 waits until the cancel is 20 ms old. The cancels themselves do not wait.

**A wrong guess.** The first version barred only submits dated no later than the cancel, and waited 10 ms. On real processes, a submit was sent on one connection and the cancel 1 ms later to another router, 300 times.
Three orders survived, presumably because their dates came out in the wrong order. With the bar 10 ms longer, none of 300 did: 297 were cancelled, and three refused.

## Bounds without refusals

A cancel of orders that exist must not be refused for room, but bars and sweeps both take room.

- Past 1,000 bars for a trader, the older half become one bar on all its orders, at the latest of their dates. That can refuse a submit that has been held up for 500 cancels, and never refuses a cancel.
- Every decision about an order looks through the sweeps, so a trader has at most 32 with a filter and 32 without, and further cancels wait at the leader. Merging two sweeps was no option, since it would cancel orders that neither selects.
- At first all of a trader's cancels waited in one line, and each repeat took a new place at its end. With 30,000 orders resting, 3,000 narrow cancels and then a cancel of everything, that last one was saved after 19.8 s.
  The orders were gone after 61 s, and only 580 of the narrow cancels had an answer, since the others timed out and queued again. Now a repeat joins its first attempt, and cancels with no filter have a line of their own and most of the pace.
  The same trial then took under 0.1 s and 9.9 s, and every cancel was answered. Each is one run, and a build shared the cores during the first.
- A new kill switch restarts the search for the orders nearest the market. Bots cancel too often for that, so while a cancel shares the pace with another sweep, every other step goes to the sweeps in turn.

## Measured

Three routers with two shards, six venues and the client shared three cores of a busy machine. Each figure is one run, and the venues' records gave the counts.

| | Result |
|---|---|
| 60,000 resting orders in 200 contracts | 202 after 26 ms, and none left after 14.7 s |
| The same, with shard 0's leader killed while 50,563 rested | None left after 13.7 s |
| 1,500 times: cancel a contract's orders, then submit at the next router | No submit was refused. The cancel's answer took 21.5 ms at the median, against 12.1 ms in the first version. |

## Over FIX

A FIX order was dated afresh at each attempt, so one that was being retried would have passed any bar. It now keeps the date of its message, and a connection's orders and mass cancels are ordered by their places on it.
So a mass cancel waits for no earlier request, and no later order waits for it. Making later orders wait was the other option, but one shard with no leader would then have stopped the session's trading on all.

At first the dates alone decided which orders in the ledger were spared, in the belief that only a missing leader lets an order pass the cancel before it. But a cancel that waits for its turn is passed too.
On a healthy cluster, an engine sent a mass cancel and a new order for each of 1,000 contracts, and lost 463 to 738 of the new orders in each of four bursts.
So the cancel also carries the tokens that its connection has yet to give out, and spares the orders that have them. A resent order keeps no token, and still goes by its date.

A copy on another connection has another source, so the bar also keeps a fingerprint of the SenderCompID, the ClOrdID and the TransactTime. It counts only if one of the two says that it is resent, since an engine that reuses a ClOrdID must still have its orders cancelled.

While a shard is down, each mass cancel waits to be repeated there. At first the 10,001st was refused, although it might select orders on a shard that worked.
Merely pausing the session's input, as for single cancels, would be worse: a quoter gets there in seconds, and its later cancels and heartbeats would go unread.
So every one is tried, and past 10,000 the router stops repeating those that a later cancel of the same connection and selection covers. Only 20,000 that cannot be thinned out in that way pause the input.
The first version thinned them out after any timeout, and so gave 2,360 of a burst of 25,000 no report of their own on a healthy cluster. It now does so only while a shard is down, and all 25,000 got one.
With a shard down, a cancel that followed 12,000 others ended the orders on the working shard 2.3 s after the first was sent. Each is one run, with the whole cluster on two cores.

## By the trader's own id

The leader looks for the id as it does for a repeated submit, and either cancels the order or logs a bar, which the ledger checks. A bar lasts ten minutes by the log's times.
A barred submit gets 409 and not 410, because 410 promises that no copy will ever enter, and the bar ends.
