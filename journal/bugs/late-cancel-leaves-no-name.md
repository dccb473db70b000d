# A cancel that came too late left no name

**Found by** a model-run tester of the fix to [reused names](reused-refused-name.md).

**How it showed.** An order filled, and its cancel was refused. In the next session, a request that named that cancel got "unknown order".

**Cause.** A cancel's name was saved only if it had been told to come again.

**Fix.** It is also saved if the cancel was too late, behind another, or stale.

**Cost.** Those refusals now take a TestRequest and two shared commits on shard 0, and count among a trader's last 1,000 names.

**Test.** `RefusedNameTest.norIsOneThatCameTooLateOrBehindAnother`. The stale cancel's name has no test.
