# Small and crowded, for `sim --seeds`: a seed takes a fraction of a second and still meets every race.
warmupSec: 0.5
durationSec: 7.5
traders: 6
contracts: 5
market: {updatesPerSec: 600, movesPerSec: 4, rivalTakesPerSec: 30, levels: 5, topSize: 200}
orders:
  perSec: 30
  size: {median: 300, p99: 3000}
  iocShare: 0.5
  gtdLifeMs: [200, 2500]
venues: {dogwood: null, elm: null}
