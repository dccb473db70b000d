# One word for each meaning, and one home for each subject

## Problem

Five words had two or three meanings each. The rules for corrections and for lost history sat among the ledger's forty
classes. Three classes each asked a venue about one child, with their own tables, timers and query ids. The module `cli`
held only the lab's commands, and the traders' were in `server`.

## Words

The meaning that users or adapters already knew kept the word. The [architecture](../docs/architecture.md#words) lists the result.

| Word | Kept for | The other meanings became |
|---|---|---|
| fence | A venue's token on a child | A rejected FIX order's *tombstone*; a *superseded* generation |
| doubt | A request's unknown outcome | A recovery's *loss warning*; a *suspect* child |
| settle | A child's end, with all its fills known | *Settle by hand*, always in full; Raft's *advance*; a simulation's *quiesce*; the package `core.gateway` |
| paused | An order's status | `readingPaused` on a socket; a *delay* between tries |
| halted | A venue's own halt | The router's *quarantine* of a venue |

A process is still "paused" by a fault and "halts" at a broken invariant: scenarios and `platform.Host` publish those words.
Three renamed records are tagged by name in logs or between routers. Leaving their names would have kept "fence" in the
ledger, so `@StoredAs` holds the old tag.

## Homes

The ledger calls both sets of rules, and both used its commands and drafts, so a plain move made a cycle of packages.

| Option | Why not, or why |
|---|---|
| Move `Command` and `OrderDraft` below all three | Every field of a draft would be public. |
| Allow a cycle inside `core.ledger.*` | It would end a rule that has no exception. |
| **Give each package the little that it needs** | `core.correction` sees a `TradeDraft` and a `ChildReport`. `core.history` sees an `Owner`, and others read it through `History`. |

What proposes commands or sends queries has to stay above the ledger: `CorrectionHandler` and `CancelLog` in `core.lead`,
`CorrectionPoller` in `core.gateway`, and the venues' lists in `router.shard.history`.

## One poller

`StatusPoller` now runs every `Inquiry`, and one method writes every query about a child. A stray's inquiry and an
operator's say only when to ask and what an answer proves.

The check was the fingerprint of 120 seeds of `campaign.yaml`. A first version applied the strays' rule, no new round while
the last query waits to leave, to an operator's inquiry too. All seeds passed, but 713 children were settled by hand in place
of 710. With that rule kept to strays the fingerprint is the one from before, 72f5d8b7fa89304c.
