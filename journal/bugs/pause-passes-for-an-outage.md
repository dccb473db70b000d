# A follower's pause passed for an outage if the leader died as it ended

**Found by** a model-run tester who checked clients' records, on real processes.

**How it showed.** A follower was paused for 4 s, and the leader died 30 ms after it resumed. If that follower won the election, older orders stayed paused as `possible-pull`. A test showed the same after a follower's restart.

**Cause.** Only a leader could tell a replica that it had missed no outage, although the other follower knew that too.

**Fix.** A replica in doubt asks all its peers, and asks as soon as a link opens. One that has seen no outage says so, as of its own last word from a leader. Such a word counts for 3 s from then, so peers cannot keep each other's alive.

**Cost.** A replica in doubt sends each peer ten small messages a second. If it won an election before any answer came, the orders would still wait.

**Test.** `PullOutlivesItsRouterTest.norDoesItsPauseOrRestartIfTheLeaderDiesAsItReturns`. The tester's script then paused no order in 5 rounds, of which the resumed follower won 2.
