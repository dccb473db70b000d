# Leads on keys, the audit trail, the operator's tools and `close`

| Lead | Outcome |
|---|---|
| A refusal's `detail` shows the start of a long key in the trail | [Fixed](../bugs/y2-chosen-key-in-the-trail.md) over HTTP, and [then over FIX and for a header](../bugs/parts-of-keys-in-the-trail.md). Both were run. |
| NUL bytes in the trail after a power cut | No fault. `AuditFilesTest` puts 4 KB of zeros at the file's end: the next run begins a new line, and states a gap. The manual's `jq` command was run on such a file, and skips that line. No real power cut was made. |
| Unchecked lines are released together, and pass the cap on keyless ones | No fault, by reading. A line with a valid key is not keyless by then, and a gap counts the others. |
| `RequestGate.begin` replaces the handler that closes a connection past its limit | True of a refused change, by reading. Its answer still says `Connection: close`. Not run, and not mended. |
| `close` takes the largest least size of all listings | Fixed, with no test of its own. It now takes that of the venues where the position is held. |
| `close` rounds fractions up, and passes flat | By under one contract, by reading. Its orders are reduce-only, so no venue's part passes 0. |
| `close` trades one side while the other's venue is out of reach | [Bounded](../bugs/x7-close-closes-nothing.md) to a tenth of the hedge. |
| `close` sells at 0.02 where its venue has only a stub bid | Seen once by a model-run tester. It follows the documented rule, which counts from the best price where the position is held. |
| `rescue.key` is in a backup | True. The manual and the changelog say so. |
| Certificates expire together, with no alert | True, by reading. The manual gives their life. An alert would be a new feature. |
| A host such as `desk.co.uk` lets the authority sign for all of `co.uk` | True, by reading, and listed as a limit. It takes `ca.key` to use it. |
| No command removes a venue | True. That would be a new feature. |
| `retire-router` chooses a router that needs a restart; the alert while a password changes | Not tried. |
| Step 3 of a restore names too few kinds of change | The runbook is mended. |
