# Four seeds failed by faults of the simulator

**Found by** [the last campaign of 0.5.0](../fresh-seeds-for-0.5.0.md#the-last-campaign), and traced by a model-run tester of the known issues.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 73000333 | A child waited in a cut link. The record of faults forgot the cut when the router got a new machine. | A link that was cut under a router counts until it heals. One that is cut after the router has left excuses nothing. | `FaultRecordTest` |
| 73006614, 73008279 | The operator kept trying to turn a retired contract's switch on or off. | It gives up once a router that refused it shows the contract as retired, with no switch. | `MarketTroubleTest` |
| 73003806 | The order ended 0.56 s after its shard had a majority. Its trader heard 9.5 s later, since it stayed on a router that was shut out, and no router was ready while another shard had no leader. `EndCheck` dates an end by when the trader hears. | That trader's time there is excused, but only from when the simulator saw the order in an archive. | `EndCheckTest`, `FaultRecordTest` |

An excuse for other shards' outages was passed over, since it would also hide ends that really are late. So was the order's own time of ending, which is a router's word.

**Cost.** None.
