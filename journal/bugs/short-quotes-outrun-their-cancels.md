# A burst of short quotes is cancelled late

**Found by** a model-run tester on crowded cores, and then shown in virtual time. **It is open.**

**How it showed.** A venue keeps no expiries and takes 50 messages a second. Of 50 orders that came together and lived for 600 ms, 42 rested, and 15 of their cancels left up to 305 ms late. At 400 ms, 25 left up to 505 ms late.
At that rate none was late if the burst was at most 40% of a second's messages. With lives of 0.9 to 3 s, at 10 to 200 messages a second, up to 16 of 370 were late, and none by over 110 ms.

**Cause.** Children may spend four fifths of a burst of messages at once, and nothing asks whether enough will be left to cancel them in time. Early withdrawal looks only every 250 ms, and then has no messages either.

**Fix.** None was tried. `VenueExpiry.mayRest` would have to know how many cancels fall due at its venue before the order's expiry, and a refused order would have to be planned again when there is room. That is a new rule of routing, which there was no time to test.

**Test.** `EarlyWithdrawalsTest.everyCancelOfABurstOfShortQuotesLeavesByTheirExpiry`, which is marked.
