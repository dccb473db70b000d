# Telling which history a log or an archive is from

## The problem
After a restore there are two histories, and [logs](bugs/a1-old-disk-after-restore.md) and [archives](bugs/a2-archive-ahead-of-its-log.md) of both can meet. Only the chosen options were built.

## Logs
| Option | Why not, or why |
|---|---|
| Rank logs by the serial of their last loss warning | Each replica raises its own serial for one start. One that raised the highest and was then cut off would, after a second power cut, outrank the two that had committed meanwhile. |
| Add a fixed number to the term | The abandoned history may have had such starts of its own. Each replica would also add it in turn, and depose the leader. |
| **Raise the term to the clock** | Raising a term is always safe in Raft, so a wrong clock costs only this protection. Beside a working majority no clock is needed. |

## Archives
| Option | Why not, or why |
|---|---|
| Stamp the archive with that serial | The last replica to recover from a plain power cut has missed a serial, and would copy its whole archive again. A backup's log and archive have the same stamp. |
| Go back to the snapshot at every recovery | Every power cut would rewrite every archive. |
| **Compare the orders** | Versions start from the clock in each term, so a store that has one of a history's orders has all before it. It needs no stored field, so it serves the folders of earlier releases too. |

After each start or snapshot, the store counts only as far as it has been matched: against the snapshot's last evicted order, against the orders that the log replays, or by the peer from which it copies.
It is wrong once the ledger passes its end without that order, or leads without having reached it.

All three backups may be ahead, so the archive cannot just be dropped. Undoing orders in place would have to reverse keys, two indexes, corrections and holdings. Instead the kept orders are written to a new store by the ordinary
code, with the holdings less the later orders, and the folders are swapped.

A replica that has yet to finish its own check still serves its peers, last in line. Otherwise one survivor and two empty disks would wait for each other.
