# Slices were counted from before the submit

**Found by** the audit of a real `chaos` run with seed 1713806, in [the check of 0.7.0's promises](../promises-of-0.7.0.md). It reported `slice-early`.

**How it showed.** An order for 500 was sent 15.403 s before its expiry, with slices of 3.082 s. That makes five slices of 100. It got six of 83, so 166 had filled after 2.55 s, when 100 were due. Its size, limit and expiry held.

**Cause.** A leader's commands share an entry's time for up to 50 ms. This order joined an entry that was about 20 ms old, and its slices were counted from then. The count is rounded up, so a span just short of a whole number of slices gained one. That is the span of any client that asks for "an hour, in minutes".

**Fix.** A sliced order's submit begins a new entry. Other orders still share, so their `createdAt` can be up to 50 ms early. Allowing 50 ms in the audit was not chosen, since the manual's count would have stayed wrong.

**Test.** `SlicesTest.theyAreCountedFromTheSubmitEvenIfEarlierCommandsWaitToBeLogged` released 33 of 100, and not 50, without the fix.
