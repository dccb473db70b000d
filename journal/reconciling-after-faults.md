# Reconciling after random faults

A model-run developer ran `admin reconcile` once after each of ten runs on real processes, at 90357bdf on two cores. It exited 0 in all ten: 15,107 fills and corrections agreed, and none differed.

Each run had three routers, one or two shards, and an `ordered`, a `deadline` and a `none` venue, under 15 orders a second for 40 s. Of fills, 8% were to be busted and 8% repriced. Of reports, 10% were lost and 10% late.
Routers were killed, stopped and paused at random, in seven runs all at once, and venues were cut off, stalled and halted. The desk then had 20 s without faults.

Nothing was settled by hand. A fill that an operator books in error on a `none` venue [stands](../docs/corrections.md#settling-a-child-by-hand), and is rightly shown as a difference. No disk or link between routers failed in these runs.
