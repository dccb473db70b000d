# Leading from where the venues can be reached

## The problem

A leader that had lost every venue handed over to the first follower that kept up. With two of five routers cut off,
they passed the lead between them, 30 s at a time, and no child left for 100 s. A shard's first choice of leader also
asked for the lead back whether or not it could trade.

## Options

| Option | Verdict |
|---|---|
| A replica without contact does not stand, or does not vote | When the venues themselves are down nobody leads, and cancels and kill switches cannot be saved. |
| Hand over to each follower in turn | Each wrong guess costs a detection time, and the lead spins when the venues are down. |
| A follower logs on to test its path | Its logon throws the leader off the shard's session. |
| **Every replica reports the feeds that it hears, and a leader that is outdone hands over to the best** | Chosen. Followers read the feeds already. |

## The design

A feed counts as heard for 250 ms after a batch, and its heartbeat is 100 ms. A broken and redialled feed is therefore
not a loss of contact. Replicas tell each other through the notice that they already send to fronts. Replication sees
only a number, `StateMachine.fitness`, by which it picks a successor.

When a venue freezes or thaws, replicas notice a moment apart, and for that moment one looks better than the leader.
So the leader must be outdone for 250 ms if it can trade nowhere, and for 3 s if it still can somewhere. Followers keep
the same count, so one that wins an election without contact passes the lead on within 50 ms.

The 3 s were too long for a leader that is cut off from one venue. In campaign seed 8803039 it handed over 3.26 s after the cut, and the audit, which
allows a failover 3 s, found two orders that had passed that venue's price over. A leader that has lost both a venue's feed and its session now
needs only 1.5 s, so it hands over when the session is given up, 2.5 s after the cut. A broken feed alone still gets 3 s, since a busy router can cause that.

Feeds say nothing of the order ports. A leader that hears feeds and has no session at all for 3 s marks itself as unable
to trade for a minute. If the fault is its own, the next leader trades. If it is the venues', each replica tries once
and the lead then stays put.

## Measured

`minority.yaml` at the desk's peak on real processes, seed 9101, on one 32-core machine shared with other work (load
average 15 to 40). It was run once. Both audits were clean for 83,879 orders, and none was refused. The longest gaps were
256 ms without an acknowledgement and 529 ms without a child.

## Left as it is

A leader whose path to some order ports is cut, while their feeds and one other session work, keeps the lead. From one
router that looks the same as a venue that refuses logons, and moving the lead for that would interrupt the other venues.
