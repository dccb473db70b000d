# An old round trip, unmarked halts, and a sign-out that hung

**Found by** a model-run tester of the console.

| How it showed | Cause | Fix |
|---|---|---|
| 6 ms was shown for a venue at 400 | It was the median of the last 256 trips, however old | Health gives the median of up to 15 from the last 10 s |
| The book did not mark a halted venue, and the preview said that an order would rest there | Neither read the book's listings | Both do, and the preview reads the switches too |
| Signing out at a paused router left a blank tab | The page asked that router for a fresh one, for good | It says that you are signed out, and asks the next router that answers |

**Cost.** An idle venue has no round trip, in health or in the metrics. The preview of a resting order makes two more calls.

**Test.** `WhatStandsTest` and `RecentTripsTest`.
