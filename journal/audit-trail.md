# The audit trail

**Problem.** Refusals were in no record, and an order keeps only some of its amendments. The losers were not built.

| Option | Why not |
|---|---|
| Entries in the replicated log | A refusal would cost a commit, so a flood would feed itself, and a router with no leader could record nothing. |
| An asynchronous log appender | It either blocks or drops lines without saying where, and its bound is not in bytes. |
| A bounded queue and a thread of its own | Chosen (`AuditFiles`). The API thread hands over the bytes that it already has. |

A key can be pasted into any field, and a chosen key has no form to look for. So each word that is long enough is hashed and looked up in the desk. That misses one that is run together with other letters, and hashing every part of a word would take 231 hashes for one UUID. So `KeyScrubber` also learns the valid keys that its callers have used, and looks for those with a rolling hash.
At first it kept those keys as plain text, so a heap dump had every key that had sent a change. `KeyPrints` now keeps the hashes of a key's first 16 characters and of the whole.
A hash of every length would find a shortened key exactly, but would let a guessed beginning be extended one character at a time. So a shortened key is hidden up to the end of its value.

A submit's line has about 430 bytes. On a router with only the first compiler, the trail's thread used 27 µs for each, beside the API thread's 105 µs.
Fully compiled, in a loop, making a line took 5.7 to 9.2 µs. Scanning its text once in place of twice, and reading only the start of the answer, together brought that to 4.8 to 5.1 µs.

**The disk.** By calculation, 3,000 orders a second make 110 GB of lines a day across the routers. The first version wrote them plain until 2 GiB was free, which left the data almost no room to grow.
Compressing lines as they are written was rejected, since a crash would leave a file that `gzip` calls damaged. `AuditFolder` compresses each 64 MiB afterwards, on a thread of its own. In one test, 1,807 submits of six traders shrank from 815 KB to 49 KB.
On the data's disk the trail stops once it has a quarter of the room. A fixed share of the disk was rejected, since it would turn the trail off on any large disk that is mostly full of other things.
