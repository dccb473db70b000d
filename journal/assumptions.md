# What we assume of libraries and of FIX

The simulator runs our code against our own idea of disks, sockets and venues, so it cannot show where that idea is wrong.
This is a reading of each assumption against the other side's source, and of the router against its safety rules.

## MicroRaft 0.9, against its source

| We assume | Where | Holds? |
|---|---|---|
| The leader counts its own disk only up to `flushedLogIndex`, which we set after our sync. | `findQuorumMatchIndex` | Yes, since it is given a store. |
| Only an entry of the current term commits by counting. | `tryAdvanceCommitIndex` | Yes. |
| An answer with index 0 confirms a read and moves no match index. | `AppendEntriesSuccessResponseHandler` | Yes. |
| A read that arrives during a round of confirmation waits for the next one. | `QueryState` | Yes. A refusal from a later term carries round 0, and confirms nothing. |
| Our executor may drop its timers, and its own appends may be thrown away. | `sendAppendEntriesRequest` | Yes. They only set a back-off, which `FollowerReplicator` does not read. |
| A follower acknowledges all that an append carried. | `AppendEntriesRequestHandler` | Not always. It drops the entries if their base is below its commit index, and cuts them short if its ring is full. It names the index that it has, and the next append's mismatch rewinds `FollowerReplicator`. |
| A vote that we record as spent is never given again in that term. | `VoteRequestHandler` | Yes. |
| Its failures stop the process. | `RaftNodeStatusAwareTask` | **No.** A handler's exception is logged and swallowed. Our state machine runs outside it for that reason. Its own are left as they are. |

## RocksDB, against `options.h`, `DBImpl::KeyMayExist` and experiments

| We assume | Holds? |
|---|---|
| `keyMayExist` is false only for an absent key. | Its source also returns false for any error but `Incomplete`. We flipped a bit at 40 places in the last 15 KB of a file of keys: 12 were refused on opening, and the other 28 lost none of 3,000 keys. |
| What survives damage is a prefix of the writes, across all column families. | **Not if a write-ahead log is missing.** Families reach their files at different times, and by default nothing records which logs should exist. With the `*.log` files deleted, a store opened at position 60,000 without its first key, so a repeated submit would have traded again. `track_and_verify_wals_in_manifest` now makes that damage. With typical orders the same experiment left no hole, so the test uses long names. |

## Philadelphia 2.0.0, Netty and FIX

- `FIXMessageParser` looks for another message after a bad checksum, and a negative length there would move it backward.
  It is given one frame at a time, and at most three bytes are then left. `FIXValue.setString` and `addField` check no
  bounds; `FixWriter` cuts text first. Overflows on reading are `IOException`s, which close only that connection.
- Several loops over sessions and followers assume that a close is never reported during the call that causes it. Netty
  defers `channelInactive` to a later task, and `NettyConnection` and `LocalLink` defer their own. Vert.x was not read
  against its source.
- Both FIX ends close on a garbled message, where the specification skips it and asks for a resend. Reconnecting and asking
  is our one way of recovering, so that stays.
- The standard's OrderCancelRequest has a ClOrdID of its own and a quantity. The venues' dialect has neither, and it ends
  the connection on anything that it does not list. That is safe, and `docs/real-venues.md` now says so.

## Faults found by reading the router

| Fault | Fix | Test |
|---|---|---|
| A page of 70 orders with 2,000 fills each was 36 MB, over a link's limit, and halted the leader. The front repeats a call to each new leader. | Pages and stream batches are also cut by their rows. | `LargeOrdersTest` |
| A cluster restored from backups, or vouched for, gave out order ids and versions again. A venue would answer a query with the old child's fills, and a surviving archive would skip the new order. | Each term starts from a floor set by the cluster's age. Marking a vouch in the term number was dropped: it misses a restore of every disk, which nobody vouches for. | `LostHistoryTest` |
| A fill reported over 5 s after its order ended was ignored. A halt held only on the shard that heard the contradiction. | The report is checked against the archive, and the halt turns the venue's kill switch on. | `LateFillTest` |
| A child found resting after its order had ended was left there. | It is cancelled. | `OddVenueTest` |
| One status answer dated far in the past put off every later query by as much, and the order never showed as paused. | The lag counts as 5 s at most. | `OddVenueTest` |
| Size claimed for a move stayed claimed if the child filled where it was and its order had another. | It is released once nothing is coming back. | `OddVenueTest` |
| Claims never expired on a book with an empty side. | They expire before that check. | none |
| `init` accepted a first desk larger than a log entry. | It is refused. | `ClusterInitTest` |
| A router that was cut off kept FIX sessions and streams open and silent. | It ends them after 10 s. | `SessionTest`, for FIX |
| The warm-up could take the loopback port of a real venue that was down, and a kill left its folder behind. | It avoids the cluster's ports, and deletes dead warm-ups' folders. | `PortsTest` |

## Left as they are

- With no leader, a resting child outlives its order's expiry. (Expiry and fees followed the leader's wall clock at the
  time. They now follow [a majority's](majority-clock.md).)
- An immediate order that was held up by an outage goes on taking, within its limit, when the outage ends.
- Each change copies an order's fills and sends them all to its streams. An order with several hundred thousand fills no
  longer fits a message: calls about it are refused, its trader's streams stall, and copying it between archives halts the source.
- The desk's history is never compacted.
- A lost last operator's key cannot be replaced. A key from a router's data folder would do it, and would make every
  backup of that folder an operator's credential.
