# Planning ahead of the log

## The problem

A leader has to plan on what it has proposed, not only on what has committed. Otherwise a report, its re-route and the
next report would each wait for a sync, and a parent could not share an entry with its first children.

## Options

| Option | Verdict |
|---|---|
| Plan only on the committed ledger, with one proposal in flight for each order | Two commits from order to wire, and an order's reports queue behind each other. |
| Keep a list of pending changes beside the ledger | The planner would hold a second copy of the ledger's rules, to predict budgets and ids. |
| **Run a second ledger, ahead of the log** | The rules exist once. Each command is applied twice on the leader. |

Only the third was built, so there are no figures for the others. Orders are immutable, so the copy made at each
election shares them, and a snapshot is a list of references that a worker encodes later.

It rests on one promise from replication: a term's proposals commit in order, with no holes. If one cannot be appended,
the term ends. A leader whose committed ledger refuses something that it proposed halts, and every follower drops that
command. Halting the followers too was the first design, and would have let one bad entry stop a shard for good.

## Answers

An answer waits for the entry that it rests on. A read or a refusal has no entry, so it waits for those in flight and
then for a majority to confirm the leader. A refusal needs that too: a 409 may rest on an order that never commits.

## Fronts

A front talks to the leader on its own router exactly as to any other, so forwarding is not a separate path. Streams
come from the leader, not the local follower, because a follower learns of a commit only with the next append.
