# Several crowds of expiries on one venue were cancelled late

**Found by** a reading of the code, and then shown in virtual time.

**How it showed.** With no fault, four crowds expired within 27 s on a venue that takes 50 messages a second. 18 of 1,600 cancels left up to 260 ms after their expiry.

**Cause.** `CancelQueue` planned each crowd's withdrawals as if it had the venue's share of messages to itself. The largest surplus also went first, however late its expiry.

**Fix.** A crowd cannot count on the time that earlier crowds' withdrawals take. The earliest crowd with a surplus goes first.

**Cost.** A later crowd is withdrawn sooner, by as long as the earlier ones take.

**What stays.** In a probe at 10 messages a second whose venue answered no query, up to 3 cancels still left up to 115 ms late, where up to 4 had. At 50 and 200 none did.

**Test.** `EarlyWithdrawalsTest.severalCrowdsOnOneVenueShareItsMessages`.
