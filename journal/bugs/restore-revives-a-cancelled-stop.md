# A restore by the runbook revived cancelled stops

**Found by** a model-run tester of the operator's tools.

**How it showed.** After the backups, a trader cancelled a stop and a sliced order, and amended another stop from 1,000 to 10. The runbook's restore asked for no vouch and turned on no switch. All three then filled in full.

**Cause.** A loss is noticed through the venues, and these orders stand with no child, so no venue heard of their changes. [No router can tell](../limits-with-no-fix.md) such a restore from a power cut, and the operator, who can, had no way to say so before the start.

**Fix.** A file named `restored` in a data folder says so. The runbook's backup puts it into the copy, so nobody need remember it in an emergency. A marked log counts as one that has lost its end.
One such log is mended by its peers. A majority of them needs a vouch, which cancels every open order and stops the desk, so revoked keys trade nothing either.

| Other option | Why not |
|---|---|
| Have the runbook say `admin kill desk` before the reopen | A lone router, or a backup under 30 s old, waits for no reopen. |
| Cancel childless orders after every start with no witness | Each power cut would end every protective stop. |
| Notice the copy by its inodes | A volume's snapshot keeps them, and a file system may give the same number again. |

**Cost.** A restore of a majority always needs a vouch. A backup with no mark behaves as before, with an alert that says to stop the desk.

**Tests.** In `RestoredOrdersTest`: `aCancelledStopDoesNotComeBackFromBackupsThatAreMarked` and `oneMarkedBackupNeedsNoOperator`.
