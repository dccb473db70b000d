# A new leader can pass a venue's message limit

**Found by** a reading of the code, and then shown in virtual time. **It is open.**

**How it showed.** A leader changed during a mass cancel, on a venue that takes 100 messages a second. The two leaders sent 122 cancels with no time between them.

**Cause.** A leader's burst is 0.85 s of messages, and a new one starts with half of that, whatever the last has spent. By reading, that passes the limit only if the change takes under 0.3 s, and the shard then slows down as after any refusal for its rate.

**Fix.** None was tried. Starting with 0.15 s of messages would keep the limit, but would delay the cancels and queries of every failover by about 0.3 s.

**Test.** `TightLimitsTest.aHandoverInAMassCancelKeepsToTheLimit`, which is marked.
