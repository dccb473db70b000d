# A limit of 0 lifted the limit

**How it showed.** A sheet lowered a trader's position limit from 100 to 0, and a buy of 50,000 then filled.

**Cause.** The desk stores "none" as 0, and every input passed a typed 0 straight through.

**Fix.** `LimitsEntry` reads limits from every source, refuses 0 and takes `none`. Obeying 0 was weighed and dropped: 0.4.0 told operators to give `--children 0`, which would then have stopped every order.
A router still starts on a file that has a 0, since only `init` uses the file's limits.

**Tests.** `aLimitOfZero…` in `DeskCsvEditTest`, `DeskEditorTest` and `ClusterInitTest`.
