# Checks that were put back after release 0.7.0

A review listed the checks that had been weakened after they failed, and the audit's excuses that were too wide. Nobody else has yet judged the changes below.

## Weakened checks

| Check | Now |
|---|---|
| `CampaignTest` and `QUEUED_TOO_LONG` | The campaign [already demands that branch again](changed-checks-of-0.7.0.md). |
| `KalshiFaultsTest`: cancelled, and then resting | It is back, unchanged. It fails every time, so it is marked and is a known issue. |
| `HttpApiTest` repeated a settlement after any 504 | [The cause is fixed](bugs/election-outlasts-a-settlement.md). It repeats only after an election. |
| `TestCluster` reopened whenever it was asked to | It fails, unless the test itself took a majority down at least 25 s before. A cluster's first start still gives the word unasked, as `up` does. |
| `ConsoleFixture` reloaded until it was on its router | The browser notes each failed probe of the page's own router. A move without one fails the test. |
| `chaos` under TLS, with 1,800 traders | Not run again. The storm is still a known issue. |

## Excuses

| Excuse | Now |
|---|---|
| A router's stall at a clock excused 3 s | It excuses its own length, or 3 s if a term changes within a second of it. The check of prices keeps the 3 s, since a stall upsets a router's measures of its venues. |
| Wrong clocks switched `slice-early` off on all shards | Only on their own shard. |
| A lost packet, a corrected price, and an open order beside a refused close | These had been narrowed already. |

The false `slice-early` on real processes matches [a bug of the router](bugs/slices-count-from-a-shared-time.md) that was fixed since, so the audit's slack is unchanged. That soak was not run again.

## Tests that could fail by chance

One test of real processes failed on busy cores, and its name was lost. A model-run reader went through those tests for steps that assume a quiet machine. None of these was seen to fail, so the lost one may be another.

| Assumption | Tests | Mend |
|---|---|---|
| `leader()` and `follower()` name different routers, though an election can come between them | `OutsideCheckTest`, `HeldUpRequestsTest`, `FixFailoverTest`, `DropCopyTest`, `CutOffRouterTest` | One read, and `otherThan`. |
| No election while a browser starts | `OperationsPageTest`, `NewLeaderTest` | They compare with the present leader, or reject children until the page shows it. |
| The page stays on its router | `ConsoleTest`, `ShardDownTest` | The fixture's wait. |
| An order's first child is never abandoned | `BestPriceTest`, `LostKeyTest`, `WhatIsSeenIsSentTest`, `WhatStandsTest`, `MovedTargetTest` | They look for the child that left. `BestPriceTest` also demands that a paused order has none. |
| A book reaches the routers before the next order | `MovedTargetTest` | It waits for the book. |
| A fault of 20 s outlasts the steps that watch it | `WhatStandsTest` | The test ends the fault. |
| A slow venue is no longer busy | `BestPriceTest` | It waits for a quote that says `too-slow`. |

Two kinds are left. Many tests make one call straight after waiting for a book, which an election just then can fail. And `HeldChangeTest` and `ShardDownTest` must see a dialog while the console still repeats its request.
A longer `electionTimeoutMs` for all test clusters was not chosen, since it would change the timing of the fault tests among them.
