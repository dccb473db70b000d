# Three routers become six at the desk's peak. Most replicas move, and half of the leaders.
cluster: {routers: 6, spares: 3, shards: 6}
events:
  - {atSec: 10, do: placement, add: [3, 4, 5]}
