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

## Harder venues and markets

**The gap.** Tests from outside found wrong prices and late fills that 13,000 seeds had not. The simulated venues were kinder than real ones: a feed was never ahead of
a report, all that was shown could be traded, and no seed had a standing book.

**Added** (`Hardships`). Each is a set of scenario settings and events, so a failed seed prints them, and they can be pasted into a plain scenario.
The last two columns are from runs in which every seed drew that kind alone.

| Draw | Share of seeds | Failed before the fixes, of seeds 1 to 60 | Failed after them, of 1001 to 1150 |
|---|--:|--:|--:|
| Reports lag the feed by 5 to 150 ms | 12% | 0 | not run |
| Up to eight offers that cannot be traded | 12% | 0 | 0 |
| Venues 20 to 70 ms away while prices run, in half of them with 400 ms to work | 8% | 1 `price-passed-over` | 0 |
| A standing book under limits of 60 to 150 messages a second | 4% | 3 `fill-after-expiry` | 0 |
| A standing book at venues that cancel on disconnect, and a cut | 4% | 0 | not run |
| Up to four cancels by hand | 8% | 46 stopped the desk | 4, see below |

**How to show an offer that cannot be traded.** A fault that makes a child miss was the first idea. But the size would then be in the book, the venue would record it as
a best price, and the audit would need an excuse for passing it over. So the `phantom` event adds size to the feed alone. It writes no `state` line either, since each of those
excuses bad prices for three seconds.

**A wrong guess.** I expected phantom offers to fail at once on the router that chased them. They did not: the audit blames a price only on a venue that the order never tried,
and only if it stood still for the order's whole life, which is rare in a moving market. The scripted test is what holds that fix.

**Where the checks are looser.**

- Seed 171 lost two children on a `deadline` venue whose status lags by 300 ms, in orders with 400 ms to work. The price check took their size as free once the lag had passed.
  But "not found" is final there only after the last time of entry, 75 ms in that run, and the answer must travel too. It now allows a round trip for each. Reading the last time
  of entry from the record would be exact, but the router chooses that time, and no router's word may count.
- A reject as `unavailable` proves nothing, yet the price check took it as word of the end. In one seed the status lagged by 1.5 s, and the order had 400 ms. Such a child now counts as out until a query could answer.
- The four seeds above stopped the desk for a cancel by hand, each after a router had been out of touch. [The manual](../docs/lost-history.md#a-cancel-made-at-the-venue) says that it may.
  So the first stop is no bug if its alert names a child that was cancelled by hand, and that had entered before all routers had been in touch for a second.
  My first version did not ask why the desk had stopped, so one harmless cancel by hand could have excused a false stop.

**Not drawn.** Fractional sizes, to which the router does not route yet. Balances, limits on sessions, and resolutions. [Too few sessions](bugs/kill-misses-a-shard-with-no-session.md) came later.

**Fresh seeds.** Of 12000001 to 12003500, run in parts from `28b3c047` to `1ffdb617`, 3,499 passed. The other is [a restart during a move](bugs/restart-during-a-move-loses-a-bequest.md).
With the first three draws forced on seeds 2001 to 2200, one order filled 14 of 132 beside a better price. Its pause for a phantom offer lapsed while its next child was out on another slow venue, so it went back to the phantom.
That was fixed in `1aa2ce35`. At `fde66423`, seeds 2041 to 2200 all pass with those draws forced, that one included.

## A kill with the rescue key
`RescueKill` cuts the power of all routers after trading, and leaves only one shard's routers up. One kill in the rescuer's name must end that shard's children, and still be on when the others return.
Seeds 1 to 120 passed, and seven of them made the kill while no key could be confirmed. The simulator has no HTTP port, so it does not check the key's file or a revoked key.

## What the bugs of 0.5.0 needed

Testers found bugs where no seed went, so these draws were added. Each has a random stream of its own, and `CampaignTest` runs their seeds on top of those that it ran before.
Each was forced on 40 seeds, and all 200 passed.

| Draw | Share of seeds | Forced from seed | Children in the 40 |
|---|--:|--:|--:|
| Closes among mixed size steps. In half, an operator makes a listing whole while fractions are held. | 4% | 83100000 | 24,748 |
| Large orders in thin books that refill quickly | 2% | 83200000 | 123,197 |
| Lost and late children on a `none` venue, which an operator settles | 4% | 83300000 | 22,758 |
| Little cash, and lost acknowledgements | 4% | 83400000 | 38,768 |
| Full or hung disks: a leader's or a follower's, also in a bare majority; all followers'; all routers' | 10% | 83500000 | 23,314 |

**A draw that was wrong.** The operator first made the whole *venue's* `sizeStep` 1, while the venue went on filling fractions, and 19 of 40 seeds failed. That setting is a claim about the venue.
The manual says that a fill which breaks it quarantines the venue, and so it did. Such fills stayed unbooked and their orders paused. No run tried putting the step back.

**And wrong again.** The operator then made each *listing* whole, while the venue went on filling fractions. Five of seeds 84000001 to 84002000 broke a limit, each with a fill of 0.01 or 0.02 at a listing whose fee rounds to a cent.
A listing's step is a claim about its fills too, and no router can keep a limit against a dollar's fee for each contract. Seed 8 then did the same under a fee that rounds to 0.0001. So these seeds now have a fee that is never rounded, and leave out a venue of Kalshi's protocol. The manual names the assumption.

**Still not drawn.** A disk that fails every write, and a fault of only the log's or the archive's volume. `SickDisksTest` and `HungDiskTest` script those.
