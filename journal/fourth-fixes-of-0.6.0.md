# The last fixes of 0.6.0: finds, checks and leads

These fixes took what [the third](third-fixes-of-0.6.0.md) had left. [`leads/`](leads) has the outcomes of its leads. The routers' code last changed in `66a1d2be`.

## What the testers showed

Three model-run testers tried `651c1d07` afresh, and filed twelve reports. Two more then tried the first nine commits of fixes, and filed six. **So the latest testers still found new bugs.**

| Part | Fixed | Open |
|---|---|---|
| Core | Stalled streams, FIX sessions, and batches or repeats about a long order could each stop a router or a shard. | |
| Upgrade and operators | `--nothing-restored` after 0.5.0, a symbol after 0.4.0, and a kill request on a full disk | `--book` does not know what a restore under 0.5.0 lost. |
| Clients | Python with no room for a stream, and a hedge that went too far past flat | |
| Kalshi | A later triggering, a refused one, or a group's deletion hid a cancel by hand. | The router's own cancel or a restore can still hide one. A scheduled fee can be forgotten. No fix was tried for these three. |
| The fixes | Costly bodies cost another trader its audit lines at a stop. | Those lines can still be late. A follower's pause can rarely pass for an outage. |

New testers failed to break the fixes to keys in the trail, pulls, vouches, fractions, leases, expiries and a close's cash. None has tried those to the core, the upgrade, the clients, elections, crowds of expiries, a stop of the trail, or the last to Kalshi. By the project's rule those do not yet count as fixed.

RESULTS

## Tests that failed now and then

- `ShardDownTest` failed the full check of `651c1d07`. It killed a shard before the console's list was live, and then expected it to go stale. It now waits.
- `PositionCommandsTest` failed once on two busy cores, with an extra rejected child. A missed deadline is the likely cause, so its venue now has none. The reason was not printed.
- `OrderBatchTest` once got no answer, at about five runnable threads for each core. It had answered from the wrong thread, and now answers on the loop. That this was the cause is not proven.
- `QuickSubmitsTest` failed once in that same run. A client that has closed its sending side is given one second, so the test depends on the machine. **That is not mended.**

## Leads

- After its disk thawed, a router that had been vouched away set its archive aside as diverged. That folder may be the only copy of the lost orders.
- Pongs have no budget across sockets. Stalled streams still take about four times their budget in direct memory.
- A router with no replica still has a long order sent to it for each repeat.
- One trader's 2,000 large lists at once got another's list refused for 30 s, once.
- At Kalshi, a failing `user_data_timestamp` after a logon may block every query, and a malformed snapshot pauses its market until the feed reconnects.
- Cash may be miscounted between balances for several closes at once.
- The campaign does not draw Kalshi's old children. An attempt struck in only 93 of 166 seeds.
