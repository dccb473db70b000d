# The audit trail

**Problem.** Refusals were in no record, and an order keeps only some of its amendments. The losers were not built.

| Option | Why not |
|---|---|
| Entries in the replicated log | A refusal would cost a commit, so a flood would feed itself, and a router with no leader could record nothing. |
| An asynchronous log appender | It either blocks or drops lines without saying where, and its bound is not in bytes. |
| A bounded queue and a thread of its own | Chosen (`AuditFiles`). The API thread hands over the bytes that it already has. |

A key can be pasted into any field, and a chosen key has no form to look for. So each word that is long enough is hashed and looked up in the desk. A chosen key that is run together with other letters, or is no longer valid, is not found.

A submit's line has about 430 bytes. On a router with only the first compiler, the trail's thread used 27 µs for each, beside the API thread's 105 µs.
Fully compiled, in a loop, making a line took 5.7 to 9.2 µs. Scanning its text once in place of twice, and reading only the start of the answer, together brought that to 4.8 to 5.1 µs.

**What is left.** By calculation, 3,000 orders a second write 110 GB a day across the routers. Nothing compresses or deletes the files, and the trail stops with 2 GiB of its disk left.
