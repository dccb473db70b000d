# A plain cursor heard of no loss that no venue saw

**Found by** a model-run reviewer of changed tests.

**How it showed.** A trader's stream was away while an order was confirmed that got no child. A restore lost that order. The stream resumed with no gap, so the program went on waiting for the order.
[The wait after a long outage](../long-outages.md) gave the gap in 0.7.0, but not to a lone router's streams, or if the backup was under 30 s old. Such a restore also brought revoked keys back without a word.

**Cause.** The routers' disks, the venues' lists and the cursor are the same as after a power cut at the moment of the backup. The stream took it for one. That was left for two releases, to spare each power cut a needless gap.

**Fix.** Every start with no witness but a cluster's first is a gap for every cursor, and raises an alert about keys. See [Unknown means lost](../unknown-means-lost.md).

**Cost.** That needless gap.

**Tests.** In `StreamGapTest`: `soIsOneIfTheBackupIsOnlySecondsOld` and `aPowerCutLooksTheSameSoItIsToldOnceWithAnAlert`.
