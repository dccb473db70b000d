# A Logon inside a session had its lease ignored

**Found by** a model-run tester of leads.

**How it showed.** An engine reset its session with a Logon that asked for a lease of 3 s. Its bid still rested 12 s after it died.

**Cause.** Only HeartBtInt was read from such a Logon.

**Fix.** It gets a Logout if its lease or Username differs from the first Logon's, or if its heartbeats are too rare for the lease.

**Cost.** An engine must connect again to change its lease.

**Test.** `SessionTest.aLogonInsideASessionMustKeepItsTraderAndLease`.
