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

## Checks

These shared 32 cores, at a load average of 100 to 200.

| Check | Commit | Result |
|---|---|---|
| Seeds 84000001 to 84002000 | `a0798add` | 1,992 passed. Five showed [a wrong draw](simulator-draws.md), and one a shortage of feeds that the simulator made. One showed [a close's cash](bugs/cash-of-a-close-not-counted.md), and one [a late child](bugs/kalshi-child-leaves-after-its-expiry.md). |
| Seeds from 85000001 | `bb3df26c` | Stopped after 2,310 of 10,000, of which 2,308 passed. |
| The staged cases | `1662fbe0` | 290 of 295 passed. Three of W11 [fail by design](changed-checks-of-0.6.0.md). Z4's flood was never refused, so it could not be staged. T9's lease on throttled routers lapsed 4.64 s late and failed. Run again, it passed at 4.49 s, and its control at 0.06 s. |
| Folders of 0.1.0 to 0.5.0, upgraded plainly and killed at six moments | `1662fbe0` | All ten opened whole, with 206 orders each. 0.5.0's command line and Python client traded. |
| [The outside check](outside-check-of-0.6.0.md) | `1662fbe0` | At 20 and 30% of the peak. It found a bug in the load, and one restart 1.1 s too slow. |
| `./crossvenue demo` from a fresh clone | `6fd8ee92` | Every promise held. |
| `mvn verify` on two cores, which others used too | `a0798add` | Stopped in `lab-cli` after over two hours. The modules before it passed, and four tests of two classes failed. In another run, all 270 of `lab-cli`'s tests before its packaging passed. |

[The figures](figures-of-0.6.0.md) say what the fixes cost.

Three failed seeds are untraced, so each may be the router's fault or the audit's:

- In 85000925, a child filled 2.9 s after its order's end, on a venue that keeps no expiries. Its shard had spent over 3 s on a handover that failed.
- In 85001225, a replica's move still waited 30 s after the last order.
- Seed 1382 filled after an expiry on `0b972b5a`, after two hung disks. It passed on `8546bcf1`, probably by another course.

## Tests that failed now and then

- `ShardDownTest` failed the full check of `651c1d07`. It killed a shard before the console's list was live, and then expected it to go stale. It now waits.
- `PositionCommandsTest` failed once on two busy cores, with an extra rejected child. A missed deadline is the likely cause, so its venue now has none. The reason was not printed.
- `ConsoleTest` failed once on two busy cores, and two later tests missed the router that it had killed. It read the stream's address before the stream had moved, and now waits.
- `OrderBatchTest` once got no answer, at about five runnable threads for each core. It had answered from the wrong thread, and now answers on the loop. That this was the cause is not proven.
- `QuickSubmitsTest` failed once in that same run. A client that has closed its sending side is given one second, so the test depends on the machine. **That is not mended.**

Nobody else has checked the mends to `ConsoleTest` and `OrderBatchTest`.

## Leads

- After its disk thawed, a router that had been vouched away set its archive aside as diverged. That folder may be the only copy of the lost orders.
- Pongs have no budget across sockets. Stalled streams still take about four times their budget in direct memory.
- A router with no replica still has a long order sent to it for each repeat.
- One trader's 2,000 large lists at once got another's list refused for 30 s, once.
- At Kalshi, a failing `user_data_timestamp` after a logon may block every query, and a malformed snapshot pauses its market until the feed reconnects.
- Cash may be miscounted between balances for several closes at once.
- The campaign does not draw Kalshi's old children. An attempt struck in only 93 of 166 seeds.
