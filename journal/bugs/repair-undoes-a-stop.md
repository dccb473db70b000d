# The desk's repair undid a stop that was taken without shard 0

**Found by** a model-run tester of the fixes to the desk's controls.

**How it showed.** A key was issued after a backup, and revoked while shard 0 was down. Shard 0 came back from that backup, and the key traded again. So did a trader who was added after the backup, and killed.

**Cause.** The fix for C10. The restored shard saved the stop to no effect, and the repair then put the key or the trader back. In the other order, the repair counted as a later gift of keys.

**Fix.** Shard 0 saves no stop whose name it lacks, and routers go on offering it. A revoked key is remembered even if nobody holds it. A repair overtakes no stop.

**Tests.** In `DeskStopTest`: `aRevocationOutlivesTheRepairOfAShard0ThatHadLostTheKey`, in both orders, and `shard0SavesAKillOfWhatItHasLostOnlyAfterItsRepair`.
