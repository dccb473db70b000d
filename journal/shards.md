# A shard for each contract, and shards added while trading

## The problem

A hash of its name gave each contract its shard, so a final's contract shared its thread with a third of the desk, and the number of shards was fixed for ever.
In a prototype, a thread of its own for C0 took `big-night`'s p99 from 1,308 ms to 220. Contracts expire within days and a big event is known beforehand, so placing new contracts is enough. Moving one would have to carry its ids, repeats, positions and children.

## Who says that a shard exists

The placement adds a shard, and the desk opens it. The new shard's own leader asks for that once it has the desk, the leases and every venue's list, so an interrupted command leaves nothing half done.

| Option | Why not, or why |
|---|---|
| An `open` flag in the placement, which format 7 first had | Nothing orders a placement against a listing or a kill. A front could list a contract on a shard that another front's cancel-all then skipped. |
| A restart of each router, to size its arrays | It was the design review's plan. It costs a failover for each router. |
| **A revision of the desk** | Listings follow it in one log, and the ledgers can check it. |

A replica states the number of open shards in its role, which it sends before any answer. A call for all shards therefore learns of a new one from shard 0's answer at the latest, and asks it too before it ends.
A front asks shard 0 for the newest desk before it routes a name that it does not know. A cursor that lacks a shard stands at 0 there.

## Starting a Raft group with no `init`

An empty folder normally counts as a lost disk. While the placement calls a shard unfounded, a replica with an empty folder writes the log that `init` would have, and recovers with no witness. A router that does so by an outdated placement is then only an old disk, which recovery already handles.
The price is that all of the new shard's routers must be up. With a witness a majority would do, but an erased router and a lagging one could then found the shard a second time and lose its orders. Retiring a dead router lets the shard begin elsewhere.

## Which shard by default

The unreserved one with the fewest contracts that have no result. An upload of 30,000 levels the shards exactly, after one count of the desk off the API's thread.
Rates of orders were not used: a new contract's future rate is unknown, and a whole upload would follow one reading. A hash would have put a repeated listing on the same shard, but gives a new shard no more than the full ones.

## A restore that forgets

**A contract's shard.** The contract may be listed again elsewhere, where no forgotten order has its name. A pick can do the same to orders that are still kept. So a front asks every other shard before it enters an order in a contract that names its shard, unless that shard is **clear** of the contract:
one of its replicas has said, at a desk that already had the contract where it is now, that it has no loss, no unnamed order and no recent pick. That word comes from the replica's log, so a follower may give it, and it stays true while the shard is away.
The asked shard applies its whole rule, unnamed orders included. A repeat of an order that the present shard has is answered whatever the others say.

| Option | Why not, or why |
|---|---|
| Ask only shards that have said that they named forgotten orders | The first version. Silence counted as no, so a restarted front let a repeat through, and so did any order that its shard could not name. |
| Ask unless the other shard's leader is in reach and clear | Any shard's failover would stop orders on all the others. |
| Mark the contract when it is listed | Shard 0 would have to know every shard's doubts, and listings would wait for the venues. |
| **Remember the last desk at which each shard was clear** | It costs no call until a loss. The price: while a shard is down, contracts that are listed meanwhile do not trade. A router that restarts then refuses all that name a shard, unless it reaches a replica whose desk is current. |

A forked desk has one version whichever copy a shard follows, so no word counts at it. The first form of the fix missed that, and the pick's test found it.

**A whole shard.** [The file now bounds this search](the-file-bounds-the-shards.md). If only that shard traded since the backup, no other sees a loss.

| Option | Why not, or why |
|---|---|
| List added shards in the cluster's file | It is safe only if an operator remembers, and needs the file on every router. |
| After any start with no witness, refuse undated orders on new contracts | Every power cut would refuse plain HTTP clients for a week, and the forgotten children would stay live. |
| Log on as each of 64 possible shards | Too many logons for a real venue, at every power cut. |
| Log on as the next three, and go on while they have children | The first version. It missed a shard behind three idle ones. |
| Log on as each possible shard, one after another | Eight kept the desk closed for 36 s at a slow Kalshi venue, on seed 32 of `CampaignTest` at `818cffe60`, and orders ended late. The limit fell to three for a time. A first start was spared the search, which was [a bug](bugs/shard-forgotten-by-a-first-start.md). |
| Search behind the trading of a first start | Not built. The log would have to record that the search is due, and every read and repeat would need a rule for that time. |
| Stop at the venue's `sessions` | A restore may bring back an older file too. |
| **Allow eight added shards, and ask about all at once** | At Kalshi each probe had read the whole account for `retentionDays`, and thrown away what shard 0's own list had just read. That list now names the other shards' children, so the search costs no message. At a venue with sessions it costs the time of one logon and one list. A shard that is found is added again, and the existing check names and cancels its children. |

Probes can take each other's sessions. So those that were refused are repeated for as long as any other got in, and a venue with one session to spare is asked eight times.
A venue that refused all the remaining logons at first ended the search, which was [a bug](bugs/refused-search-forgets-a-shard.md).

## Measured

One run each, on three real routers, on a host that other work kept busy. They show that it works, and are no benchmark.

| | |
|---|---|
| `small` at 100 orders a second, with two `addShard` events | None refused, a clean audit, and at most 46 ms without an acknowledgement |
| `admin add-shard --to 3` from one shard, with the command's own start | 5 s |
| An upload of 30,000 contracts to three unreserved shards and a reserved one | 11 s. The shards then had 10,017, 10,017, 10,016 and none. |

An earlier run of `desk-peak`, with a warm-up of 3 s and a campaign running beside it, stalled for 2.8 s and refused six orders as expired. The first of those was refused before the shard was asked for.

**Eight shards, with faults.** A model-run tester asked for eight shards on three real routers while they traded. Four of the requests were followed by a killed leader, a pause, an emptied disk or a cut link.
The host's load was 150 to 250 on 12 cores, and each router got under 0.4 of a core, so the times say nothing. Both audits were clean, but neither run traded on all eight.

| Seed | Orders | Shards that got a leader | Added shards that traded | Why the others did not |
|---|--:|---|---|---|
| 66801 | 1,451, of which 116 were turned down | All eight | One | Shard 2 waited for an emptied router, and the rest came as the traffic ended. |
| 66802 | 1,065, of which none was turned down | At least six | Four | Shard 5 waited two minutes for an emptied router's JVM to start, and opened once it had. |

## Wrong guesses

- A bot's last renewal could not be replayed to the new shard: a renewal lapses after 3 s, and a lease may last a day. The shard copies shard 0's leases instead.
- A new shard's first list went back only a minute, to its own birth. It would have missed its earlier life, so it now goes back as far as orders are kept.
