# Applying each command fewer times

## The problem
Each command is applied four times: twice on [the leader](ledger-ahead.md), and once on each follower. In a profile of one busy shard, the committed ledger was 8% of the leader's thread and 34% of a follower's.

## Options
`LedgerBenchmark` ran each in one thread, in the commit before `64cff79e`. None ran in a cluster. The figures are µs a parent for one replica, in two rounds, and a running router's are higher, since its caches are colder.

| Design | µs | Is a diverged replica caught before it leads? |
|---|--:|---|
| **Decode and apply everywhere** | 5.7, 6.4 | Yes, by the hashes that replicas compare each second. |
| The leader applies its commands without decoding them | 5.5, 5.4 | Yes, but it could act on an entry that no follower can read. |
| The leader takes the orders that its first ledger made | 2.0, 2.0 | Yes, but nothing checks its first ledger before a child leaves. |
| Followers take only finished orders, packed | 2.2, 2.3 | No. A wrong leader's orders become everyone's, and the hashes agree. |

## Why nothing changed
The last fails the test outright. The third saves about 4 µs of a parent's hundreds, and would give up the check that ends a leader's term before a refused child reaches a venue.

Applying was made cheaper instead. Finding a contract by binary search was 5% of the shards' threads, the largest single cost in the project's own code.
A cache that all threads shared took the first row to 4.7 and 5.2, but made the desk mutable. Each block of rows now has a small table of hashes, whose gain by itself was not measured.

The third design was [built for 0.7.0](adopting-results.md), once a real router showed that it saves far more than 4 µs.
