# A chosen key reached the audit trail in the clear

**Found by** a model-run tester of the operator's tools.

**How it showed.** A sheet had its key one cell to the left, and the trail kept the refusal that quoted it. A base64 key that was pasted for a name was kept as `q8Zf%2FK2mX...`.

**Cause.** No desk knows a key of a refused sheet, so the scrubber cannot find it. And the scrubber tried words only as they were spelt, and split them at `/` and `=`.

**Fix.** The trail keeps only the code of a sheet's refusal, and the refusal of a sheet of traders quotes no cell that could be a key. `KeyWords` hashes every part of every word, as it stands and unescaped. The value of a `keyHash` field is always hidden. A refusal's words are left out if its request held a key, since they may quote only its start.

The first fix tried only whole words, joined to up to seven before them. Model-run testers got keys past it three times: with a bar or an apostrophe, with many separators, and inside a longer word. Trying every part replaced those rules.

**What stays.** A text gets 16,384 tries and 20 for each character, so that no caller can [blank the trail](y6-trader-blanks-the-trail.md). A word that needs more is hidden untried. No hash finds a part of a key, unless a caller has used that key at this router. So the trail [keeps no text that was cut](parts-of-keys-in-the-trail.md).

**Cost.** On the trail's own thread, a submit took this much CPU to scrub, in one run of 3,000 on a busy machine:

| Characters in its id | Whole words | Every part |
|--:|--:|--:|
| 7 | 23 µs | 20 µs |
| 36 | 32 µs | 91 µs |
| 64 | 36 µs | 380 µs |

A filter on the first bits of each hash saved only a quarter, and was left out.

**Test.** `AuditedRequestTest` and `KeyScrubberTest`.
