# A closed session's socket still delivered its children

**Found by** a model-run tester of the documents, in what [late-children.md](../late-children.md) admitted.

**How it showed.** A leader wrote a child into a cut link, and gave the session up. When the link healed, the kernel sent what it still held. A `none` venue took the child, seconds after its order's cancel or expiry.

**Cause.** An ordinary close, or the death of the process, leaves the kernel to deliver all that was written.

**Fix.** Every socket that the router lends to an order session gets `SO_LINGER` 0 as it opens, so that it also holds after `kill -9`. An adapter with sockets of its own must do the same, and the manual says so.

The simulator's network still delivers such bytes. It stands for a proxy as well, and to drop them would narrow its faults.

**Cost.** On a `none` venue, such a child is now lost instead of late, so its order pauses until an operator settles it. A Logout or a cancel that needed a retransmission at the close is lost too. The next logon repeats the cancel.

**What remains.** A router that is frozen closes nothing. See also [what no router can prevent](../late-children.md#what-no-router-can-prevent).

**Test.** `OldSocketTest`, on real sockets.
