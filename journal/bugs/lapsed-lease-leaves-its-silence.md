# A lapsed lease left its silence behind

**Found by** a reading of the code.

**How it showed.** Each inherited lease that lapsed unrenewed left an entry in every later snapshot. A new lease of that name began with the old one's silence.

**Cause.** `Leases` kept three maps by one id, and `remove` cleared two.

**Fix.** It keeps one entry for each lease. The stored form is unchanged.

**Test.** `LeaseRoomTest`.
