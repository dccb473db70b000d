# What refused 0.7.0, and the runs since

## The failed test was not found
CI refused the work on 0.7.0 when its `processes` part failed after 418 s. Only the end of its output was kept, and that did not name the test. `.ci/run` now prints each failed test and its message last.

- **One test did fail by chance here.** `WhatIsSeenIsSentTest.anOrderIsNotCalledCancelledWhileItCanStillFill` had to see the status `cancelling`, which lasts one second before `paused`. On busy cores it missed that second. It is the likeliest cause, but nothing proves it.
- **Reading the part's other tests** found [seven more kinds of assumption](changed-checks-of-0.7.1.md) about a quiet machine. None of those was seen to fail.
- **The docs were not the cause.** `ReleaseIT` and `FrozenRouterTest` pass on the same pages.

The refused work had also changed format 7 without a default: a stored count of daily loss halted every router after an upgrade. No test had a folder of `bc7b539a8`, and `GrownFoldersTest` now does.

## Runs
These are all the runs of that part, and of the whole CI, before this page's last change.

| Run | Code | Machine | Result |
|---|---|---|---|
| `processes` | `a22c1ea9d` | Busy | Stopped. [No router could start](bugs/new-identity-read-as-damaged.md). |
| `processes` | `9bce13e85` | Very busy | 274 of 276. The console's test above failed. `ReleaseIT` met routers that the stopped run had left on its ports. |
| All | `ea012a91b` | Very busy | Failed. The disk filled up, which spoilt `lab`, `modules` and `processes`. Two failures were real: a lint warning, and `KalshiRunTest`, whose precondition rested on luck. |
| All | `ee8443a42` | Quiet | `processes` passed. `RebootTest` failed on a warning that had lost its routers' names, and campaign seed 494 on [a false trigger](bugs/stop-triggers-on-a-settled-child.md). |
| All | `bbb947f93` | Quiet | Stopped after two minutes, to correct the note on that seed. |

## What the fixes cost
`79a3f3779` has most of the fixes of rank 1. It took turns with `bc7b539a8` on a fresh machine with 32 AMD EPYC cores: `desk-peak` for 20 timed seconds, and `big-night` for 42. All twelve audits were clean, and no order was refused.

| Load | Seed | p99 in ms, old and new | Filled, % | Surplus, cents |
|---|---|--:|--:|--:|
| `desk-peak` | 811001 | 82, 85 | 94.0, 95.0 | 2.44, 2.46 |
| | 811002 | 87, 85 | 94.5, 94.1 | 2.43, 2.44 |
| | 811003 | 78, 78 | 96.1, 96.0 | 2.58, 2.57 |
| `big-night` | 811001 | 200, 104 | 90.7, 90.5 | 2.59, 2.58 |
| | 811002 | 85, 102 | 95.5, 95.5 | 2.62, 2.60 |
| | 811003 | 95, 102 | 91.9, 89.9 | 2.48, 2.47 |

The host withheld 991 s of CPU from the first old run, 24 s from the first new one, and about 4 s from each of the others.
So in the two quiet pairs **`big-night`'s p99 rose by 7 and 17 ms,** and the whole run took 2 to 3% more CPU. We have not traced which fix costs that.
