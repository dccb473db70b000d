# What the simulator did not draw

**The gap.** Several bugs of recovery lay where no seed went. Seeds already held amendments up, and gave a router its disk from before a restore.
They also killed routers during moves, but at random times and for under a second. So they rarely met the milliseconds after a step, and a shard that stopped until the victim was back still passed.

**Added.** Each draws from a random stream of its own. No older draw was removed.

| Draw | In | What is checked |
|---|---|---|
| A crash within 100 ms of a step (`Growth`) | A third of the steps during trading | The audit |
| A router that stays down from a step on, or loses its disk there (`CrashInAMove`) | 15% of the seeds that neither restore nor lower the retention, after trading | The others serve without it. No operator is needed, and the archives agree. |
| A router dies while others reboot, and an operator vouches without it (`Vouch`) | 10% of seeds, during trading | The audit. The vouch is true, so every promise must hold. The dead router comes back empty, or with its folder, which its status must then say to empty. |
| New orders while old ones are removed (`ShortRetention`), with stalled disks, power cuts and a raised retention | The 5% of seeds that lower the retention | A repeat makes no second order, is never told that it never entered, and finds its order until the time is up. |

**One check is looser.** In a seed that has vouched, `HISTORY_LOST` is no bug, since every vouch stops the desk.

**Why two of them come after trading.** Among other faults, a disk that is lost at a step can be one too many: if the leaver restarts too, the shard rightly waits for an operator.
And the audit takes a trader who is cut off for longer than the retention for a broken promise.

**Still not drawn.** A vouch that is false, or `--accept-loss`. A held-up kill, placement or edit of the desk. Anything in the HTTP and FIX ports.

**Seeds.** 8400001 to 8400600 passed at d0b07cc2. So did 620 others in a copy that drew these four to seven times as often. None found a bug.

## Two seeds of 0.4.0

**11005270** was the simulated operator's fault: [it stopped reading the status](stricter-audit.md#one-in-which-the-simulated-operator-stops-too-early).

**11007501** had all three clocks wrong, and the promises say that a held-up amendment can then follow a later one. The campaign still draws such clocks, and still
sends the held-up amendment. But `last-word-undone` is not raised if, when the later one was saved, most of that shard's clocks were wrong and one was slow.
Drawing fewer wrong clocks was the other way, and would have lost the checks of expiry that need them.
At `c25d10c0` the seed fails without this and passes with it, with the same fingerprint. By 0.4.0 its course had changed, and it passed anyway.
