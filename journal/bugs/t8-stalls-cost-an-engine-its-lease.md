# A live engine lost its lease when its router stalled a few times

**Found by** a model-run tester of admitted limits.

**How it showed.** Four stalls of 1.3 s, with 0.2 s between them, lapsed a lease of 3 s.

**Cause.** Its heartbeats were dated from the first stall of the run. The newest then waited 250 ms for its renewal, which was after the next stall.

**Fix.** After a stall, a renewal is dated by when the kernel last got bytes on that connection. It leaves at once if it is over 500 ms newer than the last. So a Logon that was read late can begin a lease too.
Bounding the date by the last read was not built: it leaves the doubt of a whole stall.

**Cost.** One system call for each message that is read just after a stall. Without Linux's epoll, the old dates remain.

**Test.** `BotSessionTest.afterEachStallTheLeaseIsRenewedAsOfTheEnginesLastMessage`.
