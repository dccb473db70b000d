# Three things were assumed of Kalshi that it does not publish

**Found by** model-run reviewers of 0.7.0, by reading. Each was then checked against Kalshi's published documents, and staged on the simulated venue. None has been tried at Kalshi.

## A flag that means "enabled" was read as "triggered"

**Kalshi says** that `is_auto_cancel_enabled` tells whether auto-cancel is enabled for a group. It publishes no field for a group's state.

**How it showed.** With the flag true for open groups, a new leader took a lost child's group for triggered, and never triggered it. The child could still enter, while operators were shown that it was shut out.

**Fix.** The flag is ignored. Only Kalshi's answer to a trigger, or its refusal of a child, shows that a group is closed. The simulated venue now always says true.

**Cost.** A new leader may trigger a group a second time.

**Test.** `KalshiFaultsTest.theChildrenThatShareALostOnesGroupRestAgain`, under the next leader.

## A person's cancel in a break could pass unseen

**Kalshi says** that an order's `last_update_time` moves with a change, a cancel or a fill. It does not say how exact that time is.

**How it showed.** A child was cancelled by hand during a break, and a read gave it equal times of making and of last change. The new session took that for a child which never rested, and its order went on.

**Fix.** Equal times count only for the session that sent the child, which would have seen it rest. Any other reports `unexplained-at-once`, which ends the order. It counts as a sign of a pull only if the log shows the child working, since a self-trade during a failover must not stop the desk.

**Cost.** An order ends if Kalshi cancels its resting child on entry, and the session ends before hearing why.

**Test.** `KalshiRulesTest.aCancelByHandInABreakEndsItsOrderThoughAReadShowsNoTimePassing`.

## A fee could rise unseen

**Kalshi** lists scheduled changes of fees. We found no promise of any notice, and no ceiling on a multiplier.

**How it showed.** While the lists could not be read, markets traded at their last fee for as long as that lasted. A fill then broke its limit, if the configured fee was lower than the new one.

**Fix.** No market is shown until both lists have been read. If either is over 15 s old, all markets count as paused until it is read again. ([Their prices still count.](kalshi-unknown-fee-fires-stops.md))

**Cost.** Kalshi takes no new child while those two reads fail. One read that fails or hangs costs nothing.

**What is left.** A rise above the configured fee with under 15 s of notice can still break a limit, and so can one that meets a resting child while the lists are unreadable. Pricing by the configured fee alone, and barring any market above it, was considered. It would learn of the rise no sooner. Only the configured `fee` covers [a fee that is not yet published](../limits-with-no-fix.md).

**Tests.** `KalshiFeedTest.marketsCountAsPausedWhileAFeeMayHaveRisenUnseen` and `noMarketIsShownBeforeTheScheduledFeesAreKnown`.
