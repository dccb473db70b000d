# A router dies, so its 2,000 traders move at once. Then all routers die, and all 6,000 come back to cold ones.
traders: 6000
warmupSec: 20
durationSec: 40
orders: {perSec: 1000, rampSec: 10}
events:
  - {atSec: 3, do: kill, target: follower, forSec: 4}
  - {atSec: 18, do: kill, target: all, forSec: 2}
