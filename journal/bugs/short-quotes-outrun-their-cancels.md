# A burst of short quotes was cancelled late

**Found by** a model-run tester on crowded cores, and then shown in virtual time.

**How it showed.** A venue keeps no expiries and takes 50 messages a second. Of 50 orders that came together and lived for 600 ms, 42 rested, and 15 of their cancels left up to 305 ms late. At 400 ms, 25 left up to 505 ms late.

**Cause.** Children may spend three quarters of a burst of messages at once, and nothing asked whether enough would be left to cancel them in time. Early withdrawal looks only every 250 ms, and then has no messages either.

**Fix.** `ReservedCancels` counts each venue's children that only a cancel will end, by their orders' expiry, until that cancel leaves. `VenueExpiry.mayRest` lets one more rest only if no cancel that is due in the next 5 s would then be late.
It counts on the same messages as early withdrawal does: a quarter of a second's at the expiry, and half of the rate from 500 ms ahead. A refused order still takes, rests on another venue if it can, and is planned again every 250 ms. A standby keeps the counts too, so a new leader has them at once.

The bucket's present level was not used, since takers may spend it before the cancels are due. The leader's queue of expiries was not used either, since walking it costs more with each resting order. The counts are in slots of 100 ms, so a check reads at most 51, and none if all the venue's cancels together would fit.

**Result.** Of 84 bursts, at 10 to 200 messages a second and with lives of 0.2 to 8 s, 32 had late cancels before, and up to 101 each. None has now.

**A mass cancel still took those messages.** Its cancels come one at a time, and a lone cancel could spend the part of the burst that is kept for expiries. At 50 messages a second, 5 quotes of 12 were cancelled up to 100 ms late. A lone cancel now leaves that part if an expiry is due within a second.
The part then also rises from 15% to 20%, since it fell short of the quarter of a second that is counted on. Raising it for good slowed every mass cancel, and failed `TightLimitsTest`. Of 36 bursts with a mass cancel after them, 27 had late cancels before. Five still have one each, which leaves within 250 ms.

**Cost.** At 50 messages a second, only 12 orders with 400 ms to live can rest on that venue together. The rule goes by the shard's own part of the configured limit, and not by what it could borrow. It does not foresee a venue that lowers its limit. The lowest limits needed [a second fix](query-takes-a-cancels-message.md).

**Tests.** `EarlyWithdrawalsTest.everyCancelOfABurstOfShortQuotesLeavesByTheirExpiry`, and those that follow it.
