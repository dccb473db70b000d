# An export of the past timed out

**Found by** a model-run tester of the clients.

**How it showed.** `export --to` and `reconcile --to` failed once 5 million orders had followed the span.

**Cause.** The router sends nothing while it reads past later orders, and the command took 8 s of silence for a frozen router. The router cannot stop early, since an order that ended later may have traded within the span.

**Fix.** With `heartbeat=true`, a page that gives no row sends an empty line. The commands ask for that, and drop those lines.
Asking the router's status during a silence was not built: behind a balancer, another router would answer for a frozen one.

**Cost.** The command copies the export once more on its own disk.

**Test.** `FillExportTest.aPageWithNoRowIsAnEmptyLineOnlyForWhoeverAsks` and `CommandOutcomeTest`.
