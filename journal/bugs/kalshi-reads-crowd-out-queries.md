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
