# Settlements still counted what a dropped copy paid

**Found by** following the runbook on a real router, after a pick had left positions in doubt.

**How it showed.** 5,200 customers each held two contracts. One copy of the desk paid 1.00, retired the contract and freed its name, and the other copy was picked.
The shard refused orders and reads until `admin reopen --positions-checked`. One customer's size was then booked again, and the contract was resolved at 0. That customer's rows summed to four contracts and $2.00, where two and nothing stand. The reader's cursor stayed valid throughout.

**Cause.** A pick takes payments back from the positions that it restores. A shard kept no more than 5,000 customers' positions for a freed name, because it copied them in one turn.

**Fix.** The sweep that forgets a freed name's customers, a slice at a time, now hands each slice to `FreedPositions`. A pick already finishes all sweeps first. So the limit of 5,000 is gone, and customers count against the same 16 MiB as traders.

| Other option | Why not |
|---|---|
| Keep the customers' immutable tree | Not built. The tree is by customer, so each freed name would pin an old version of every contract's rows, which the bound could not count. |
| Take the payments back from the old settlements | They are dropped at about the age at which a name is freed: 80 of the 5,200 were left. |

**What is left.** Positions that a shard no longer has still cannot be paid back. That is so beyond the 16 MiB, which 131,072 customers pass, for a name freed before the upgrade, and where history has dropped the fork.
The first remedy had the operator tell every reader to take those payments back, while the cursors stayed valid. Now the shard drops all its rows, which ends every cursor with 409, and makes them again from the results that stand, as at an upgrade.
Only rows of freed names are not made again, and those are older than `retentionDays`. `PositionRewindTest.settlementsThenStartAgainFromWhatStands` has the case.

**Tests.** `CustomersTest.aPickThatDropsAContractsEndGivesCustomersTheirPositionsBackAndTakesBackWhatWasPaid` has taken over the marked test's 5,001 customers. It picks before, during and after the sweep, each through a snapshot, and demands exact sums. The marked test had also allowed a sum of nothing.
