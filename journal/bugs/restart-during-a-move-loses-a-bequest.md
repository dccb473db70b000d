# A restart that the status asks for can stop a shard in a move

**Found by** campaign seed 12001775, at `da25f45c` and `1ffdb617`. It is open. No data is lost.

**What happens.** Three shards go from three replicas to five. While shard 1's newcomers are joining, the status says that router 2 is to be restarted, because it has held shard 0 before.
The operator obeys, and router 3 crashes at the same step. Shard 1 then stops until router 3 is back.

**Cause.** A newcomer needs the bequests of two former replicas, and a bequest is kept only in memory. Router 2's went with its restart, so only router 1's was left.

**Wrong guesses.** I first suspected a sync that never started on router 2, and then a dial that was never repeated. The seed's story does not list the operator's restart.
Printing the services of the process that refused the dial showed that it was a new one.

**Not yet tried.** The status could ask for no restart while any shard has a router joining.
