# A chosen key reached the audit trail in the clear

**Found by** a model-run tester of the operator's tools.

**How it showed.** A sheet had its key one cell to the left, and the trail kept the refusal that quoted it. A base64 key that was pasted for a name was kept as `q8Zf%2FK2mX...`.

**Cause.** No desk knows a key of a refused sheet, so the scrubber cannot find it. And the scrubber tried words only as they were spelt, and split them at `/` and `=`.

**Fix.** The trail keeps only the code of a sheet's refusal, and the refusal of a sheet of traders quotes no cell that could be a key. `KeyWords` hashes every part of every word, as it stands and unescaped. The value of a `keyHash` field is always hidden. A refusal's words are left out if its request held a key, since they may quote only its start.

The first fix tried only whole words, joined to up to seven before them. Model-run testers got keys past it three times: with a bar or an apostrophe, with many separators, and inside a longer word. Trying every part replaced those rules.

**What stays.** A text gets [a bounded number of tries](valid-text-hidden-as-a-key.md), and a word that needs more is hidden untried. No hash finds a part of a key, unless a caller has used that key at this router. So the trail [keeps no text that was cut](parts-of-keys-in-the-trail.md).

**Cost.** It is [measured with the next fix](valid-text-hidden-as-a-key.md).

**Test.** `AuditedRequestTest` and `KeyScrubberTest`.
