# Leads on bounds, floods and the simulator

| Lead | Outcome |
|---|---|
| Seed 144's `wrong-position` | No fault (run). The shard was down until under a second before positions were read, and a contract's result was not yet booked. Read 1 s or 3 s later, they are right. |
| Disks that hang for long | Run: 117 of 120 seeds passed. 83600046 and 83600070 lack only a payout, under a second after an outage, as seed 144 did. They were not read again later. 83600010 is [fixed](../bugs/missed-elections-delay-a-leader.md). |
| Seed 73003806 | [The check is fixed](../bugs/z5-false-alarms-of-the-simulator.md). The seed was not replayed. |
| Four bounds with no test | Each now has one. `AdmissionTest` has 400,000 open orders, and `FullQueuesTest` 5,000 uncommitted entries, to within ten. |
| `CancelAllHandler`'s waiting lines | [Already fixed](../bugs/bounds-only-for-each-trader.md) (read). |
| A sixth trader's stream gets 4429 | [Fixed](../bugs/few-readers-fill-a-budget.md). |
| 16 of 47,000 submits unanswered at a full router | Not tried. By reading, a request can cross the close of a spare or silent connection. |
| A recurring throw that belongs to no order | Not tried. [By design](../failures-of-a-leader.md), leaders then step down in turn. |
| `AuditFiles.write` renders a whole queue | Already fixed (read). It writes in batches. |
| An upload of 199,000 traders gets no answer | Not tried. |
| No undo at 200,000 adjustments | Already fixed (read). `DeskBounds` does not count an undo. |
| Barred ids and cancel-alls have no bound for the shard | Already fixed (read). `OrderBudgetTest` has both. |
| RequestForPositions holds all of a trader's positions | Not tried. `ShowStakes` still sends them in one message. |
| Restarts at the limits, several shards, stalled exports, many searches | Not tried. |
| A FIX session that logs on with a shard down forgets no order | [Fixed](../bugs/session-forgets-no-order.md). |
| P207 in the promise check's `flood` | Probably the judge's fault (read). It adds up two bots' orders in a contract that it takes to be theirs alone, but the flooders trade every contract. |
| Refusals outlast a flood; a first long pause costs an election | Open (`ThrottleTest`, `FirstLongPauseTest`). [The arguments](../limits-with-no-fix.md#overload) come from reading. |
| Storms of moves | Open, with no test. Not tried. The cause that is left, new connections with no slices, is in the real ports, which virtual time does not run. |
| A new leader starts with half a burst | [Open](../bugs/new-leader-passes-a-limit.md) (run, `TightLimitsTest`). |
| Quotes that last under a second fill late | [Open](../bugs/short-quotes-outrun-their-cancels.md) (run, `EarlyWithdrawalsTest`). |
| Two crowds of expiries on one venue | [Fixed](../bugs/crowds-share-a-venue.md) (run). |
| Pongs on many streams that are never read | Not tried. By reading, they are [in no budget](../bugs/stalled-streams-fill-direct-memory.md) for all sockets together. |
| Seed 1382's `fill-after-expiry` on `0b972b5a` | Not traced. Cancels were read over a second after two disks had stopped hanging. |

## Campaigns

| Seeds | Commit | Outcome |
|---|---|---|
| 83000000 to 83000599 | `3e8a5559` | All passed. |
| 83000600 to 83001199 | `36198732` | 599 passed. 83000933 [is fixed](../bugs/planned-under-old-terms.md). |
| 83001200 to 83001799 | `a954f8dd` | All passed. |
| From 83001800, stopped to free the cores | `cda40a05` | 496 ran, and all passed. |
| 1 to 640, with the new draws | `8f38a51c` | All passed. |
| [Each new draw, forced](../simulator-draws.md#what-the-bugs-of-050-needed) | Work towards `8f38a51c` | All 200 passed. A first try had a wrong draw and a malformed event, and was stopped. |
| 83600000 to 83600119, with disk faults up to 20 s longer | The same | See above. |
