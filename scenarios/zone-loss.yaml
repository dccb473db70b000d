# Six routers in three zones that are 2 ms apart, there and back. Each zone in turn loses power, and comes back.
durationSec: 60
cluster: {routers: 6, shards: 2, zones: 3, zoneDelayMs: 1}
events:
  - {atSec: 3, do: kill, target: zone-0, reboot: true, forSec: 4}
  - {atSec: 23, do: kill, target: zone-1, reboot: true, forSec: 4}
  - {atSec: 43, do: kill, target: zone-2, reboot: true, forSec: 4}
