# FIX sessions were not told that they missed a shard's fills

**Found by** the known issues, which admitted it.

**How it showed.** Routers that were cut off together from shard 0 kept their sessions, which looked healthy.

**Cause.** A Logout was the only way to say so, and it would have left the engine unable to cancel.

**Fix.** A session that stays gets a News with the Headline `away`, and one with `back` afterwards. That holds for any shard, and for a session that logs on meanwhile.

**Cost.** None. The News comes about 11 s after the loss.

**Test.** `SessionTest.theyAreToldOfItIfNoOtherRouterReachesItEither`, and the one after it.
