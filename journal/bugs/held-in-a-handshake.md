# A request that waited in a TLS handshake was dated after the pause

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** Under TLS, `curl` sent an amendment to a paused router. It undid a later one, and 900 filled for a last word of 200. A resume lifted a later kill in the same way.

**Cause.** Only the hello waited in the router. The request followed the handshake, and was dated by its own bytes.

**Fix.** If the thread has stalled since a TLS connection reached the machine, the date of its first request reaches back to then. It lapses no sooner, since its client is still there.

**Tests.** `StalledRouterTest.aRequestThatWaitedForItsHandshakeIsDatedByItsConnection`.
