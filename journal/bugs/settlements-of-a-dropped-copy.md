# Settlements still count what a dropped copy paid (open)

**Found by** following the runbook on a real router, after a pick had left positions in doubt.

**How it showed.** 5,200 customers each held two contracts. One copy of the desk paid 1.00, retired the contract and freed its name, and the other copy was picked.
The shard rightly refused orders and reads until `admin reopen --positions-checked`. One customer's size was then booked again, and the contract was resolved at 0. That customer's rows summed to four contracts and $2.00, where two and nothing stand. The reader's cursor stayed valid throughout.

**Cause.** A pick takes payments back from the positions that it restores. A shard keeps no more than 5,000 customers' positions for a freed name, and without them it makes no such rows.

**Why it is open.** The old rows cannot serve in their place, since they are dropped at about the age at which a name is freed: 80 of the 5,200 were left. A fix could keep the freed customers' tree, which is immutable and so needs no copy. That changes the snapshot, and has not been tried.

**Meanwhile** the alert says that settlements count those payments, and the runbook has their readers take them back. `CustomersTest.whatTheDroppedCopyPaidIsTakenBackEvenIfTheyWereTooManyToKeep` is marked as expected to fail.
