# `PullCommandTest` failed now and then

**Found by** a run of CI on busy cores.

**How it showed.** It saw a second child, and took it for one that had followed the pull.

**Cause.** A cold start had cost the order its first child, seconds before the pull. The test counted all its children.

**Fix.** It compares the children before and after the pull. The old failure was not reproduced. `BestPriceTest`, `DeskCommandsTest` and `HttpApiTest` still count children.

**Cost.** None.

**Test.** `PullCommandTest`.
