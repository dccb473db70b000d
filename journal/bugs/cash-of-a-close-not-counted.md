# Cash that a close had returned went uncounted

**Found by** the campaign's seed 84001360.

**How it showed.** An order passed over a Kalshi venue as `no-funds`, although the desk had $40 there.

**Cause.** Between balances, a leader took off what children had cost, but added nothing for those that closed a position. Here the reads of the balance were lost for 2.5 s.

**Fix.** What an immediate child returns now counts once it has filled. A resting close still waits for the next balance, since it is answered long before it fills.

**Cost.** If the venue did not hold the carried size that a child was to close, the guess is too high, and the venue rejects the next child. That is safe.

**Test.** `VenueCashTest.whatACloseReturnsMayBeSpentBeforeTheNextBalance` failed without the fix. The seed passes.
