# The vouch that the status printed lacked the rescue key

**Found by** a model-run tester of restores.

**How it showed.** An added shard that no backup had asked for a vouch. The command failed as printed: "no leader has confirmed this key".

**Cause.** The status added `--url` and `--key-file` only while the router had no desk. This one had a desk, but no key can be confirmed while a shard has no leader.

**Fix.** It adds them whenever the router is not ready, at no cost.

**Test.** `AccessTest.aRouterThatHasADeskButCanConfirmNoKeyNamesTheRescueKeyInItsVouch`.
