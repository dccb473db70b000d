# Damage in an archive went unseen

**Found by** a model-run tester of storage, as a lead.

**What cannot happen.** A flipped bit is not served or copied. RocksDB checks each block as it reads it from a file, and the router stops on a mismatch. `ScrubTest.aFlippedBitIsNeverServedOrCopied` flips bits across every sorted file,
and reads with an empty cache, as in an archive that is larger than its cache. That test needed no fix.

**What could.** Most orders are not read again for days. Damage could gather on two replicas, and show only when the third was lost and needed a copy.

**Fix.** Each replica checks one file every 10 s, past the cache. It does so only while all the others have its orders, since a damaged archive is given up whole. A lone replica has nobody to copy from, so it does not look.
In one run on real processes, a bit was flipped in one of seven files. The idle router stopped after 58 s, and exported every fill after its restart.

**Cost.** A router can now stop for damage that nobody had asked about. A list can wait for one file's check. The operating system's cache can still hide damage until it lets the file go.

**Tests.** The rest of `ScrubTest`.
