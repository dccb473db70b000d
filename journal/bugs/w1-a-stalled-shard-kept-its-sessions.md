# A stalled shard kept its venues' sessions

**Found by** a review of the wire thread, before its release, and then reproduced in the simulator.

**How it showed.** A leader's shard thread stalled, and another router took over. A venue with `secondLogon: refused` turned the new leader away for all the 30 s that the test waited.

**Cause.** The sessions' heartbeats had moved to the wire thread, which went on sending them. The shard watched that thread, but nothing watched the shard.

**Fix.** The wire thread closes its sessions once the shard has been silent for 1 s and ten more checks.

**Two smaller faults were mended with it.**
- A leader noticed a stalled wire thread only through its FIX sessions. With several shards and no such session, as on a desk with only Kalshi, it kept the lead, though no other router could reach it. It now hands over.
- Ten children that the wire thread dropped as late raised an alert that the venue had rejected them. They no longer count against the venue. Each still shows as rejected, with the reason "never sent".

**Cost.** A leader with no FIX session wakes its wire thread ten times a second.

**Tests.** `StalledWireTest`, `RelayedOrdersTest` and `VenueAlarmsTest`.
