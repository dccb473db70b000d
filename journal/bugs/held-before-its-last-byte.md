# A request whose body waited for the router was dated after the pause

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** An upload of 182 KB to a paused router undid a later change of a limit. So did an amendment with `Expect: 100-continue`.

**Cause.** A request was dated by its last byte, which the router's own window or its 100 Continue had held back.

**Fix.** If any earlier part waited for the router, the date reaches back to that part. Dating every request by its head would have let a slow upload lapse.

**Tests.** `StalledRouterTest.aRequestThatWaitedForItsTurnToSendABodyIsDatedByItsHead`.
