# A router that could not dial won an election, and its shard stayed down

**Found by** a model-run tester of storage. The router took its peers' connections but could open none. Once it was elected, no order was taken.

**Cause.** Raft's links are dialled by the lower number, but each router dials the others for their clocks. The new leader waited for those for ever, while its heartbeats kept the lead.

**Fix.** A replica that has not heard most clocks is not ready, and as leader it passes the lead on after half a second. Hearing clocks on incoming links too was passed over: such a leader still could not hear the archives, and would never evict.

**Cost.** It can still win an election, which then costs half a second more. 

**Test.** `UnfitLeaderTest.aRouterThatCannotDialIsNotReadyAndPassesTheLeadOn`.
