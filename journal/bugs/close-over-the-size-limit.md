# `close` could not close a position over the limit on size

**How it showed.** A trader held 70 under `admin limits --order-size 50`. `close C2` sent nothing, and said "size is over the limit of 50". The console's *Close* sent the whole size too.

**Cause.** Since [a close is judged by its whole size](oversized-standing-close.md), one order no longer closes a position that several have built.

**Fix.** Both now send as many orders as the limit calls for. All have one price, since orders that each measured `--distance` afresh would walk down the book. The command stops at the first that does not fill.

**Tests.** `PositionCommandsTest` and `PositionsPageTest`, in `aPositionOverTheLimitOnSize...`.
