# A chosen key reached the audit trail in the clear

**Found by** a model-run tester of the operator's tools.

**How it showed.** A sheet had its key one cell to the left, and the trail kept the refusal that quoted it. A base64 key that was pasted for a name was kept as `q8Zf%2FK2mX...`.

**Cause.** No desk knows a key of a refused sheet, so the scrubber cannot find it. And the scrubber tried words only as they were spelt, and split them at `/` and `=`.

**Fix.** The trail keeps only the code of a sheet's refusal, and the refusal of a sheet of traders quotes no cell that could be a key. `KeyWords` also tries each word unescaped, and joined to up to seven before it. The value of a `keyHash` field is always hidden.

**What stays.** A chosen key that no caller has used at that router is not found inside a longer word. The desk has only its SHA-256, so finding it takes up to 113 hashes for each character of every request. That would give back to any caller the means of [blanking the trail](y6-trader-blanks-the-trail.md).

**Cost.** More hashes on the trail's own thread. It was not timed.

**Test.** `AuditedRequestTest`. A model-run tester of the fix found that a bar, an apostrophe or a space in a key still hid it from the scrubber, so `KeyScrubberTest` now tries every character. The next found the same of a quote with many separators, so each JSON string is also tried whole. A refusal that quotes such a key, or only its start, may still show it.
