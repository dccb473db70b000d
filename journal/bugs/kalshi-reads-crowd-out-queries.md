# Kalshi's routine reads crowd out the queries about lost children

**Fixed.** At `08f844a3` and `100e6dac`, this failed with 16 `late-final`:

```
./crossvenue sim scenarios/campaign.yaml --seeds 61004214..61004214
```

**Evidence.** Five routers with two shards trade at a venue that speaks Kalshi's protocol, and allows 15 reads a second. After an outage they ask about 34 children that the venue never saw.
The venue's record shows about 11 reads a second that are about no child, and it refuses some of the rest. One child's queries were refused at 10.9, 20.6 and 44.9 s, and first answered whole at 52.9 s. Its order ended by an operator's settlement 3 s later.

**Cause.** The adapter's routine reads did not count against `queriesPerSec`. The manual therefore said to set it lower by two for each router and one for each shard, which is 3 here.
The lab gives the routers the venue's whole limit (`PublishedTerms`). With 3 in its place, the same seed passed at `08f844a3`, and its report counted 1 message as rate-limited, where it had counted 63. That was one run.

**Why the lab is unchanged.** An operator can easily make the same mistake, so the campaign should go on drawing it.

**Fix.** An adapter states its routine reads, and the router takes them off `queriesPerSec`, leaving at least two a second. The seed then had no message refused for its rate. `KalshiRunTest` has a scripted test.
A pull's session leaves no such room, and the number of routers comes from each router's configuration.

## When the feeds alone exceed the limit

On `d48db51f`, a campaign with `--set venues.birch.protocol=kalshi --set venues.birch.queriesPerSec=15` failed seeds 72200125 and 72200195. Both had grown to eight routers or more, whose feeds read 16 times a second or more. After a reboot the shards asked for the venue's list in vain, and acknowledged nothing for 38 and 32 s.

A feed that is refused for the rate now leaves out three routine polls in four, until 16 s have passed with no refusal. It can then notice a halt, or a market's scheduled opening or close, three seconds later. It leaves out no poll during a halt, and no read that a market waits for.
With that change alone both seeds passed, and their longest times without an acknowledgement were 3.3 and 11.8 s. In `KalshiRunTest`, nine routers read 169 times in 15 s, where they had read 275 times and the limit allows 225. Only the feeds that are refused slow down, so a first guess of under 150 was wrong. With one shard that test passed without the fix, so it has three.
