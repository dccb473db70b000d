# A short `gtd` order waited again and again for a colleague's cancel

**Found by** a model-run tester of [the fix that caused it](no-stepping-aside-near-the-end.md). With the colleague's venue stalled, 10 of 12 orders expired unfilled beside a healthy venue.

**Cause.** Only an `ioc` order remembered that it had waited in vain. Any other began a new wait, for half of its remaining time.

**Fix.** Every order remembers it, until that cancel is confirmed.

**Test.** `LateSteppingAsideTest.soItIsForAnOrderThatExpiresSoon`.
