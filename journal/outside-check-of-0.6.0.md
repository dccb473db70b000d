# The outside check of 0.6.0

[Three and Ten](fault-checks.md#the-repeat-for-030) were played on `1662fbe0`, the candidate for the release, at 30% of the peak. The outside checker found that all 50 promises held in both.
Both runs failed both audits, because [`load` logs out at a FIX News](#the-load-logs-out-at-a-news). They were played again at 20%, with one line added to the load. Then the audits were clean, and Three missed the checker's limit for a restart by 1.1 s.
A model-run tester who wrote none of the candidate made these runs.

## Method

Everything ran on 12 cores of a 32-core machine. Other checks used those cores too, and the load average was about 110 to 190, so the times say little. The script is new, and is not in this repository.

- Three `load` processes sent `desk-peak.yaml`, and the `outside` client traded beside them at its usual rate. Traders and peers used TLS.
- Venues busted 0.3% of fills. Three could reduce a child, and three took expiries.
- Each router had its own ext4 image. A partition dropped packets in silence.
- A power cut dropped all the router's packets, shut its image down with no flush, killed it, and deleted its witness.
- The slow disk was frozen for 450 ms at a time. Wrong clocks came from the fault hook.
- The checks allowed no slack between clocks. Both audits got the venues' records without the outside client's children.

The faults came at the timetables' seconds. These things differ from [the check of 0.5.0](outside-check-of-0.5.0.md#method):

- The load was lowered to keep the routers from starving. 30% means 200 orders a second, 540 traders and 20,000 book updates a second. 20% means 133, 360 and 10,000.
- Venues did not use TLS.
- All processes shared one network namespace, so a dead router's connections could be reset once its packets flowed again.
- Each of Ten's ten faults struck the leader of the moment, and not the routers in turn.

## Every run that was started

All but the first were on `1662fbe0`. "Changed load" is the one with the extra line. The routers were never changed.

| Run | Seed | The client's orders: sent, entered | The load's: sent, refused | The 50 promises | Both audits |
|---|--:|--:|--:|---|---|
| A trial of the script, on `f8f44128` | 1 | 1,021, 832 | 1,518, 8 | All held | **Failed**: 243 `not-final` |
| Three, 30% | 755100 | 7,771, 5,490 | 51,376, 3,977 | All held | **Failed**: 1,507 `not-final` |
| Ten, 30% | 634024 | 9,094, 6,977 | 60,240, 485 | All held | **Failed**: 1,094 `not-final` |
| `run`, with a reboot of all | 7 | No client | 972, 142 | | `audit` **failed**: 190 `not-final` |
| `run`, with a kill of all | 7 | No client | 972, 27 | | `audit` **failed**: 94 `not-final` |
| 50 s, with a power cut of all | 11 | No client | 992, 40 | | **Failed**: 124 `not-final` |
| 50 s, with a kill of all | 11 | No client | 992, 11 | | Clean |
| 50 s, with a power cut of all, changed load | 11 | No client | 992, 112 | | Clean |
| Three, 20%, changed load | 418207 | 8,052, 5,172 | 34,829, 3,345 | 49 held. `KEEPS_TRADING` **broke** | Clean |
| Ten, 20%, changed load | 902551 | 9,695, 7,296 | 40,360, 2,055 | All held | Clean |

**The trial and the two of `run` were starved,** and show nothing about the candidate. The trial had two crowded cores and a short timetable of its own, and its routers took 54 s to be ready after the power cut of all.
The two of `run` ran together, beside Ten's power cut of all. In these three, `ioc` orders took up to a minute or more, and the load stopped listening while orders were still ending. `audit` also counted 63, 182 and 404 `late-final`, and one `correction-missed` in the trial.

## The load logs out at a News

After a power cut of most routers, each FIX session [gets a News](../docs/fix.md#recovering-after-a-disconnection) with the Headline `gap`. The load's `FixLine.message` takes any message of a type that it does not know for a rejection, and logs out.
Its FIX traders then miss the ends of their orders. Every `not-final` order of Three, of Ten and of the 50 s run was sent over FIX. The outside client's engine got the same News, and missed nothing.

The 50 s runs isolate it. A kill of all keeps the witnesses, and the audits were clean. With `case 'B' -> {}` added to the load, they were clean after the power cut too.

`audit` also counted 26 `correction-missed` in Three, 18 in Ten and one in the 50 s run. The ten that it printed for Three and Ten were FIX orders.
In Ten it counted 58 `late-final` too. The one that was traced was an HTTP order, which expired during the power cut of all, and whose trader heard so 52 s later. The two of `run` shared the cores then. The cause was not proven.

## Recovery from a power cut of all

The longest gaps in the load's acknowledgements were 23.1 s and 39.0 s in Three, and 22.7 s and 23.5 s in Ten. The first Three refused 8 of the load's orders from before second 190. The other three runs refused none from before second 190, or 250 in Ten.
The load never learned the outcome of 942 and 1,278 submits in Three, and 1,260 and 275 in Ten. The audits found no orphan.

**`KEEPS_TRADING` broke in the second Three.** The checker allows 30 s from the return of power. The client's first acknowledgement came after 30.2 s, and the first child after 31.1 s.
The routers took 16 s to serve, and two of them 22 s to recover shard 0 from disk. The two that lost power at second 190 were not both ready when all lost it. The plans below ran on the same cores as both runs at 20%. A shortage of CPU is the likely cause, but was not proven.

## The testers' checker

A separate Python checker has its own traders, bots, operator and auditor, and plays faults in a random order. It knows the promises as 0.5.0 worded them. Each plan ran once on `1662fbe0`, with `--frugal` and at 40% of its usual load.

| Plan | Seed | Orders | Faults | Promises tried | Reported as broken |
|---|--:|--:|--:|--:|---|
| `crashes` | 490961 | 7,463 | 12 | 125 | A repeat with another size got 400 and not 409, twice |
| `disks` | 12128940 | 7,254 | 7 | 124 | A News `gap` though nothing was lost, 54 times |
| `network` | 9829408 | 7,892 | 14 | 119 | Five orders were cancelled with no cancel-all to cover them. One resent FIX mass cancel was refused. |
| `restore` | 840701 | 2,099 | 3 | 104 | Nothing |

- **The 400 was right.** The checker added 1 to 15.01 in floating point, and so sent a size of 16.009999999999998.
- **The News is documented.** All 54 came after the plan's power cut of all.
- **The five orders were ended by a cancel-all that got 503 `held-up`,** as [the bots' page](../docs/bots.md#cancel-all) allows. The checker takes a 503 to have changed nothing. With that rule relaxed, the record showed no such order.
  But `docs/api.md` at this commit also says that any 503 changed no order, so the two pages disagree.
- **The mass cancel got MassCancelResponse 0,** with the text that it was held up, while leaders were being paused again and again. Its first copy had been accepted. The bots' page allows that answer for a cancel that was held up. Which order was in doubt was not traced.

The checker also excused three kinds of miss, as it is written to. Of these, 53 were orders that an operator had to settle on the venue with no finality, and 18 were late fills during a fault at a venue that keeps no expiries. One was a repeat of an order that the restore had erased.

After this check, [the load was fixed](bugs/load-logs-out-at-a-news.md), and `docs/api.md` names the exception.
