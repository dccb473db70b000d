# The venues as a second witness

## The problem

Copy all three data folders, cancel a resting order, reboot and restore: the venue said that the child was cancelled, the
log knew of no reason for that, and the order sent it again. An order placed after the copy stayed live, out of reach of
the kill switch. Replication cannot see this, because a restored and rebooted majority looks like a power cut.

## Decisions

**What a loss stops.** Options: only the orders with evidence against them; a new desk-wide pause that keeps open orders; the
desk's kill switch. The first leaves revoked keys trading. The second resumes orders whose cancel or amendment was lost without a
trace, such as one that had no child at that moment. The kill switch ends them, already reaches every shard and screen, and has
one command to undo it. The cost is that a vouch which lost nothing also cancels the desk's resting orders. The shard keeps a
halt of its own as well, because shard 0 may be away.

**Where a cancel is logged.** A flag on the child would give the order a new version, and its trader an update, for each move.
The ledger instead keeps the ids of children that are being cancelled, until they end. An order's stop stands for all its
cancels, so a kill switch adds no commands and a trader's cancel leaves with the entry that it needs anyway. A move's cancel
now waits for one commit.

**Telling a requested cancel.** A venue also cancels by itself: on a disconnect, a close or a self-trade. Treating every
unexplained cancel as forgotten would stop the desk for those, so the dialect has a reason, `requested`.

**Since when to list.** The last entry's time is on our clock, and the list on the venue's. Each finished list therefore logs
a checkpoint on the venue's clock, and the next starts there. Only the first list converts between clocks, with a minute's margin.

**Not halting twice.** A day-old backup can lack millions of children, so their ids are not stored. The ledger keeps the highest
order number that a declared loss covers. Numbers only rise, so a later loss is above it.

**New orders after a power cut.** Holding only old orders lets a repeat of a forgotten submit, or a revoked key, trade in the
moment before the lists arrive. Holding everything until all venues answer lets one dead venue stop the desk. New orders wait
for all shards' lists, for 2.5 s at most. With cold JVMs under 200 orders/s the lists took up to 1.8 s, and forgotten children come
last in them, so a venue that is logged on gets up to 8 s, during which orders are refused. On three real routers with two shards and cold JVMs, the first order after a power cut
was acknowledged 0.55 s after the leaders were in reach (one run, on a busy machine).

**Pulling children with no majority.** The pull reuses the gateway for its message limits, with no ledger behind it. It never
logs on a second time, because a leader that it displaced redials within 5 ms and the two would fight. Its cancels are not in
the log, so a leader that returns before the kill request stops by the rule above, and routes nothing again.

Seeds 500001 to 502000 of the campaign restored 374 clusters, and each stopped. No seed stopped without a restore.

## What went wrong on the way

- Shards asked each other through a front that follows no desk, and such a front holds its answers back. Every start of a
  cluster with several shards waited the full 2.5 s. The virtual test had one shard; real processes showed it.
- A venue of the first release hangs up on a request that it does not know, so routers that were upgraded alone redialled
  without end. A venue now names these requests in its Logon.
- An amendment made just after a restore would log a cancel, which then explained the forgotten one. Such a cancel now waits
  for that venue's list.
- The campaign's restore first ran while traders' last reads and repeats were still due, and 29 of 300 seeds rightly reported that
  those orders had vanished. It now waits for them.
