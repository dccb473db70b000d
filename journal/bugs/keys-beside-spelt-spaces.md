# Keys still reached the trail, and a FIX trader could blank its own lines

**Found by** a model-run tester of the operator's tools.

**How it showed.** A chosen key was kept from a URL after a power cut, or beside `%0D` or `\n`, and an issued one from a body in UTF-16. An Account of `"key":"` hid the rest of its FIX message.

**Cause.** With no desk, nothing could be recognised. Words were cut before escapes were read. The pattern for a JSON field ran across FIX's separators.

**Fix.** Nothing that a client wrote is kept without a desk. A key is [found anywhere in a word](y2-chosen-key-in-the-trail.md), and zeros are left out. The pattern stops at a separator.

**Cost.** Texts with such escapes are read up to three times.

**Test.** `KeyScrubberTest` and `AuditedRequestTest.aRequestFromBeforeTheFirstDeskIsWrittenOnceKeysCanBeTold`.
