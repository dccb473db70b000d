# The audit trail hid valid text as a key

**Found by** a reading of [the fix that finds a key anywhere in a word](y2-chosen-key-in-the-trail.md).

**How it showed.** A symbol of about 200 characters became `[a key]`, and so did a refused body that was a JSON array. A test then showed the same of long notes, FIX texts, and ids that were full of escapes.

**Cause.** A text had 16,384 tries and 20 for each character, so that no caller could hold up the trail's thread. A long word needs up to 113 for each character, valid or not. So no budget by size can tell a flood from a valid request.

**Fix.** Every text has one bound, 8 million tries, which is enough for every part of the largest body. Callers are kept from each other by time instead: `AuditBacklog` serves first the sender who has had least of the writer's. An array counts as JSON, and no word is unescaped once the tries have run out.

**What stays.** A body can still pass the bound with over 20 KB of long words that have escapes. A valid one would need about a hundred ids that each mix `%41` with some sixty JSON escapes.

**Cost.** The desk has only a key's hash, so an id of 64 characters takes 1,225 hashes. That cannot return to the 36 µs of trying whole words, which let keys through. Looking at a hash's first 16 bits before it is spelt in hex about halves the time.
These are times of CPU to scrub, in one run of each on a busy machine, with 1,800 keys:

| Text | Before | After |
|---|--:|--:|
| A submit with an id of 7 characters | 20 µs | 19 µs |
| 36 characters | 108 µs | 67 µs |
| 64 characters | 438 µs | 234 µs |
| The slowest of three bodies of 64 KB that were made to be slow | 1.5 s | 1.9 s |

Other senders' lines wait while one such body is searched.

**Test.** `KeyScrubberTest.aTextWithinTheLimitsIsKeptWholeAndAKeyAtItsEndIsFound`, of whose nine texts eight failed before, and `AuditBacklogTest`.
