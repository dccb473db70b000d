# An expiry on the last day of 9999 never rested

**Found by** a model-run tester of the core.

**How it showed.** A FIX order with the customary ExpireTime of 99991231-23:59:59 was acknowledged, and a venue whose clock was 2 s ahead rejected each child as too late.

**Cause.** On that venue's clock the expiry fell in the year 10000, which FIX writes as 0000.

**Fix.** `VenueExpiry` gives no venue a time past the end of 9999. It costs nothing.

**Test.** `VenueExpiryTest.theLastDayOfAllDoesNotPassIntoAFifthDigitAtAVenueThatIsAhead`.
