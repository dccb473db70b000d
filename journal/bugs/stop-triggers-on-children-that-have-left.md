# A stop triggered on the desk's own children, which had just left

**Found by** the stricter audit, in campaign seed 494 at `ee8443a42`. **It is open.**

**How it showed.** Just after an outage, two children rested 2 and 1 at 0.75 on cedar, and were cancelled 45 ms later. The feed, which lags 61 ms, then showed the first one's 2. No other firm offered anything, but two buy stops triggered at 0.75.

**Cause, as far as it is traced.** At that moment `OwnBook.shownAtMost` was 0, so no claim stood for the size that had left. `LookAlikes` did not cover it, since it notes only the sizes from which the desk's level shrinks.
