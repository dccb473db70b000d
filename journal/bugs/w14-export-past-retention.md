# An export that reached past retention looked whole

**Found by** a model-run tester of earlier leads.

**How it showed.** A span had two fills, and the first one's order had been removed. `export --from --to` exited 0 with one row.

**Cause.** Only an export by cursor was checked against what the archive had removed.

**Fix.** Every page of orders tells of the latest removed trade, by its venue's date. An export whose `from` is no later is refused, or breaks off if it has begun.

**Cost.** A job that asks for more than is kept now fails. It can leave `from` out.

**Test.** `FillExportTest.aSpanIsRefusedIfATradeInItHasBeenRemoved`.
