# A backup's reader could become an operator

**Found by** a model-run tester of 0.7.0, on real processes. The manual admitted it.

**How it showed.** `rescue.key` from a running router's backup was given an operator's key, which changed the desk's limits.

**Cause.** The key lasted as long as its process, which can be months, and the runbook's backup copied it.

**Fix.** The runbook's `rsync` leaves it out. A snapshot cannot, so the router also replaces the key every five minutes, and takes only the last two. If it cannot write a new one, the saved one goes on working, since a full disk is one of the emergencies that it is for.

**Not chosen.** A link to a file outside the data folder would dangle after every reboot, which breaks plain copies of the folder, and cannot be followed from outside a container. Taking the key only from the router's own machine fails behind a mapped port.

**What is left.** A copy of the whole folder has a working key for up to ten minutes.

**Cost.** A thread, and a small file every five minutes. A script must read the file when it needs the key.

**Test.** `RescueKeyTest`.
