# Batches that cancelled a long finished order ran a router out of heap

**Found by** a model-run tester of the core.

**How it showed.** Ten batches, each with 100 cancels of one archived order of 80,000 fills, ended a router with a 2 GB heap in about 25 s.

**Cause.** The archive decoded the order afresh for each cancel, and a batch kept every whole order until its slowest change had been answered. A leader also kept the order of an amendment while it looked for the `amendId` in the archive.

**Fix.** A batch renders each outcome as it comes, and keeps only those bytes. Readers of one long archived order share a copy for as long as any of them holds it. An amendment keeps only its order's number while it waits.

**Cost.** A batch's answer is copied once more. Each outcome still adds up its order's fills: with the tester's ten batches, another trader's orders at that router took up to 1.2 s.

**Test.** `OrderBatchTest.aBatchKeepsNoOrderWhileItWaitsForItsSlowestChange` and `OrderStoreContract.thoseWhoReadALongOrderShareOneCopyUntilItIsCorrected`. What an amendment keeps has no test.
