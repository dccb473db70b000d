# One power cut was logged as two starts

**Found by** a model-run tester of restores, in 2 power cuts of 10.

**How it showed.** `admin waive --nothing-restored` speaks only for the last start. So it left stops held and submits at 504, though the operator knew of one start.

**Cause.** Each replica numbers its own warning by the time. A slow one's higher number reached a leader that had already logged the start.

**Fix.** A warning's last sentence depends only on where the log ended, and the ledger ignores one with the last start's. (Taking the routers' names out of the whole text failed `RebootTest`, so they are back.) That hides no real start: a log that holds the last start ends after it, and a backup from before it holds no such sentence.

| Other option | Why not |
|---|---|
| Adopt a peer's warning that is newer than this process | A clock that was set back would hide a restore, and two replicas can decide before either hears the other. |
| Ignore a warning within the term that logged the last start | The slow replica may also raise the term. |

**Cost.** The warning no longer names the routers. A replica that decides on answers from both before and after the first election sees another end, and would still count twice. That errs on the safe side, and `--never-restored` lifts it.

**Test.** `ForgottenOrdersTest.aSecondReplicasWarningOfTheSameStartIsNoNewStart`.
