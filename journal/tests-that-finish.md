# Tests that finish

## The problem

The README said that `mvn verify` takes an hour on two cores, and the one attempt was stopped after two. CI took 1,588 s on 32 cores.
No test had a tag, modules ran in turn, and no class's time was recorded.

## The times

[test-times.csv](test-times.csv) has the classes of 0.6.0. They ran about a dozen JVMs at a time on 20 full cores, so they are good for ranking only:
on two cores of their own, three of the slowest took between a sixth and a half as long. `CampaignTest` was stopped unfinished.

| Classes | How many | Seconds |
|---|--:|--:|
| Of `lab-cli`, nearly all with a real cluster | 53 | 3,991 |
| Others, of 10 s or more | 118 | 5,730 |
| Others, of under 10 s | 341 | 728 |

The guess beforehand was that clusters, the campaign and `lab.history` take nearly all the time. They take much of it, but `BaselineTest`, `StandingBookTest`,
`SimulationTest` and `SimCommandTest` each took over five minutes, and `core` and `api` have slow classes too.

## What the README runs

A class is tagged `slow` if it took 10 s or more, or starts a cluster. A bound of 15 s would have added 290 s, and one of 20 s 670.
`ArchitectureTest`, `OrderCommandsTest` and `FixFailoverTest` stay in, so the command still starts a cluster and kills its leader. `ShortCampaignTest` adds ten seeds that no other test plays.
`-Dtest` turns the exclusion off, since otherwise a class that is asked for by name would pass without running.

| `mvn verify` from a fresh clone, on two cores, with Maven's downloads at hand | Time |
|---|--:|
| With 14 slow classes not yet tagged, and other work on those cores for much of the run | 19 min 57 s |
| With all tagged. `ArchitectureTest` failed, so the last packaging and two small modules did not run. | 10 min 44 s |
| On `321949c0`, where it passed, with 4,053 tests | **9 min 33 s** |

## CI

`.ci/run` has six parts: the README's command, the lint, the Python client, and the slow tests of `lab-cli`, of `lab` and of the other modules. Under eight cores they take turns.

- **The README's command first, and the rest after it,** was the first design. That command is a chain of modules, and took 6 min 43 s on 14 cores. So now all parts start together, in copies of the source.
- **Maven's `--threads`** cannot run `lab` beside `lab-cli`, which depends on it. Each slow part is therefore a Maven of its own, on one shared build.
- **The lab's tests run under `nice`.** They are on virtual time, and can fill every core that the tests of real processes leave. The lint under `nice` fell far behind, so it has none.
- **`CampaignTest` lost only its runs with `enterBy`,** to `EnterByCampaignTest`. Its 300 seeds stay together, because it checks the branches that they reach between them. It now uses 12 threads, and not 8.
- **A pattern of all classes ran nested ones twice,** so it leaves them out.

**CI has not been timed on 32 cores.** Only 16 were to be had, and they were shared. The slow tests of `lab-cli` then took 974 s in four JVMs, and 32 cores get seven.
`lab-cli` and most of `lab` took 235 minutes of CPU. With the rest, a guess for 32 cores is 12 to 15 minutes.

## Nothing is dropped

JUnit's dry run counted what each command selects. The README's has 362 classes and 1,792 methods, and the three slow parts have 169 and 1,022.
Class by class, that is exactly the 531 and 2,814 of a run with no filter, and there are 531 files of tests.
Of 435 classes that really ran both before and after the tags, 431 had the same number of cases. The other four had gained tests meanwhile.

## Tests that failed

| Test | Cause | Now |
|---|---|---|
| `QuickSubmitsTest` | A client that has closed its sending side gets one second. With each submit slowed by 5 ms, the test failed. | It keeps that delay, and its server waits for ever. `RequestFeedTest` checks the second on virtual time. |
| `BestPriceTest`, `DeskCommandsTest` | They expected child 1 to rest. A slow commit, of 76 ms in one case, outlasted the venue's deadline, so it was rightly abandoned and child 2 rested. | They look for the resting child. |
| `HttpApiTest` | It waited for child 2 under a cap of one child. The cause is probably the same, but nothing was printed. | It resumes the order until a child rests. A wait that times out prints its last output. |
| `WhatIsSeenIsSentTest` | The browser had 6 s to see an order cancelling. | The test ends the fault itself. So does `OperationsPageTest`, which had the same flaw. |
| Both order stores' tests, `HttpApiTest`, `ArchitectureTest` | Other changes: format 5 became the current one, a new call was not exercised, and the core used `TimeUnit`. | Mended. |

The first mend of `BestPriceTest` gave its venue no deadline. Its test of a slow venue then failed, so the deadline is back.
