# A part of a chosen key reached the audit trail

**Found by** a reading of the code.

**How it showed.** A chosen key that nobody had used at the router was pasted into a request, and the trail kept its start. There were four ways.

| Where | What cut the key |
|---|---|
| A FIX request's field of over 256 bytes | The trail itself |
| A FIX reject that quotes a long field | The limit of 256 bytes on its Text |
| A FIX reject of an ExDestination | The split into venues, at a comma of the key |
| An HTTP refusal of `Crossvenue-Decided` | `Words.quoted`, at 64 characters. The trail left a detail out only for a key in the URL or the body. |

**Cause.** The text was cut before it was scrubbed, and the desk's hash finds only a whole key.

**Fix.** A FIX request is scrubbed and kept whole, with its repeated tags. An answer's Text loses what it quotes, and its last word if it fills its field. An HTTP detail with a quotation that was cut is left out.
The other places that cut a client's text were read. A body that broke off, a sheet and a `shortened` line keep none of it. Jackson's errors quote only the body, which is searched.

**Cost.** A FIX reject's line says `unknown contract '...'`, so the name must be read from its Symbol or from the request's line. Clients get the same answers as before.

**Test.** `KeysInMessagesTest`, `AuditTrailTest` on real processes, and `AuditedRequestTest.norIsOneThatQuotesItFromAHeader`. Each failed without the fix.
