# A chosen key that was escaped twice reached the audit trail

**How it showed.** A key with a `/` was sent as `%252F`, as a client does that encodes a query twice. The trail kept it.

**Cause.** `KeyWords` took each kind of escape out of a word once.

**Fix.** It does so again and again, in either order, and searches each reading. A word with over 16 readings is hidden whole.

**Cost.** A word with no escape is read once, as before.

**Test.** `KeyScrubberTest.anUnusedKeyIsHiddenHoweverOftenItIsEscaped`.
