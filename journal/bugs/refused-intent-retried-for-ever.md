# A child that the ledger refused was tried for ever

**Found by** a model reading the code.

**How it showed.** It needs another bug in the planner. With one planted, a `gtc` order stayed open and did nothing, and no log or alert said why.

**Cause.** `Routing.send` threw the ledger's reason away, and tried again each second.

**Fix.** The fourth refusal in a row ends the order as `router-error`, with the reason in the alert.

**Cost.** None.

**Test.** `LeaderFailuresTest.anOrderWhoseChildrenTheLedgerKeepsRefusingEndsWithTheReason`.
