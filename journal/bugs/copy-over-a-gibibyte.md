# A snapshot and log of over 1 GiB could not be fetched

**Found by** a model-run tester of storage, as a lead.

**Cause.** The client closed its link at 1 GiB. A shard's orders could take a fifth of any heap, although a copy is sent from one array, which holds 2 GiB.

**Fix.** The client takes all that an array holds, and a shard's orders stop at 1 GiB of heap, which is more than their encoding. Streaming a copy from file to file would lift the limit, but a snapshot is also made and read as one array.

**Cost.** A shard holds about a million resting orders at most, whatever the heap.

**Tests.** `CopyClientTest`, which stops after 1.06 GiB to spare memory, and `OrderBudgetTest`.
