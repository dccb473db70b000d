# Mass cancels and disconnects under real message limits

The simulated venues used to allow 3,000 messages a second. With 300, and 20 queries, two scenarios broke promises. All figures are from the simulator, with 20 traders, one run each.

| Scenario, seed | 0.4.0 | After |
|---|---|---|
| `busy-shard` on one shard, 5501 | A fill 688 ms after its expiry | Clean |
| `standing-disconnect` with no restart, 750203 | 3 fills up to 4.2 s after their expiry, and 104 late ends | Clean |
| `standing-disconnect`, 750203 | 981 orders never ended. The `ioc` p99 was 4,902 ms. | Clean, with a p99 of 123 ms |

## What the venues' records showed

Counting each venue's messages by kind and second gave three causes.

1. **One queue for all cancels.** An expiry's cancel waited behind seconds of others.
2. **No query at all during a mass cancel.** For six seconds elm got 291 cancels a second and nothing else. About 3% of their answers were lost or late, and those orders could not end until the last cancel had left.
   This was the fault that showed with no restart.
3. **A query for each child that the venue had cancelled on a disconnect.** Elm ended 2,182 at once, and answered 19 queries a second. The list after the logon asked only for open children.
   Once those queries had filled the queue, no page of any list left again in the 40 s that I looked at, so lost history could not have been noticed either.

I had expected the list's start time to be the whole of the third. It was not enough in principle: a listed end only earned a query, and pages used only spare queries.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Which cancel goes first? | By expiry alone leaves a `gtc` order at the touch behind thousands of far ones. By distance alone breaks the promise on expiry. | Those that expire before the backlog would drain, and then the nearest. A backlog also leaves 15% of the burst unspent for expiries. |
| May a query overtake cancels? | Never, always, or a share | One in ten, unless a child expires within a second. Without that exception `EarlyWithdrawalsTest` had two late cancels. |
| May a list end a child? | A query has the fills, and a list has only their total. | Only if the ledger has every fill already, and the adapter says that its totals are whole. 0.4.0's contract test never checked them, so an older adapter is not trusted with this. |
| When is a list read? | After a logon only, or whenever it pays | Whenever more children wait than a second's queries would serve, and a list could settle them. It then rests three times as long as it took, in case it settled none. |

Holding the 15% back from every cancel slowed a crowd that steps aside: 366 of 499 left at once. So only a cancel that finds others waiting holds back.

Fresh seeds then showed a fourth cause, in two of the first four (880201 and 880203). In the one that I traced, a resting child filled, its report was lost, and its order ended 9.6 s late.
Only a list finds such a fill if the feed does not, and lists came every 10 s. Meanwhile five queries a second went round 1,500 children, which takes five minutes.
A venue with more than ten resting children is now listed every 2 s. A listed child is spared its query in turn, so the pages mostly replace those queries.

A child's distance is taken once, when its cancel joins the queue. Prices move in the seconds that follow, and I did not measure what a fresh distance would gain.

## Checks

With all four fixes, `standing-disconnect` passed the audit on seeds 750203 and 880201 to 880210. `busy-shard` passed on 5502 and 880101 to 880110, and on one shard on 5501 and 880301 to 880310.
`standing-disconnect` also passed once on real processes, on four cores of a crowded machine. There the `ioc` p99 was 930 ms in the five seconds of the restart, and 91 ms in the next five.

`standing-book` for 40 s at 20,000 updates a second had 7 fills after their expiry and 2 late ends on 0.4.0. It now has one late end among 156,115 orders.
Cedar withheld the report of a resting child's only fill, and no list had found it 12.7 s later, when its cancel did. Lists of so large a book are many seconds apart. Since e00d9635 the venue's list of recent fills finds it.

On four shards `busy-shard`'s `ioc` p99 is still 0.2 to 1.4 s, against about 0.1 s on one. The likely reason is that the busy shard has only a quarter of each limit.

**Tests.** `TightLimitsTest`, `ListPaceTest`, and `AdapterContract` for the totals.
