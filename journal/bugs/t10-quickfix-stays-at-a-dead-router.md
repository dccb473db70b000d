# QuickFIX/J stayed at a dead or frozen router

**Found by** a model-run tester of the ports.

**How it showed.** With the manual's settings it took 65 s to leave a dead machine, never left a frozen router, and lost its lease.

**Cause.** It returns to its first address after any connection that was made, and 2.3.1 has no limit on a connect that can be set.

**Fix.** No router can help, so the manual now has a loop that starts the engine at each router in turn. Its first version hung at the dead machine for over a minute, so it now tries a bare connection first.

**Cost.** Traders add 25 lines. The session does not exist while the loop changes routers.

**Test.** `FrozenRouterTest` runs the manual's settings and loop past two sockets, one frozen and one that drops every attempt, to a real router. It replaces a test of the settings alone, which no setting could pass.
In one run with a real router stopped by a signal, the engine had logged on elsewhere after 3.5 s, and kept its order under a lease of 10 s.

**A fault of the fix.** A model-run tester of the clients found that the loop's wait grew without end. With shard 0 down, a live engine lost its lease after 75 s. The wait now stops at 5 s, so a router that takes longer over every Logon is never reached. `FrozenRouterTest` has the case.
