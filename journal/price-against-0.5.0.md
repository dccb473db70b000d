# The price against 0.5.0

The question was whether the fixes of cash, waits and small children keep 0.5.0's surplus and `fillShare`. These are means over simulated seeds 5601 to 5604, on 0.5.0 and on `a0004e80`, with the standard error of the paired difference.

```
./crossvenue sim scenarios/desk-peak.yaml --seed 5601 \
  --set cluster.routers=1 --set market.updatesPerSec=20000 --set warmupSec=5 --set durationSec=35
```

| Scenario | Figure | 0.5.0 | Fixed | Difference |
|---|---|--:|--:|--:|
| `desk-peak` | `surplusCents` | 2.384 | 2.382 | -0.002 ± 0.009 |
| `desk-peak` | `fillShare`, % | 92.4 | 92.9 | +0.5 ± 0.3 |
| `desk-peak` | Children for each parent | 2.07 | 2.72 | +0.65 ± 0.05 |
| `desk-peak` | p99 to done, ms | 73 | 79 | +6 ± 5 |
| `hot-contract` | `surplusCents` | 2.261 | 2.256 | -0.006 ± 0.011 |
| `hot-contract` | `fillShare`, % | 89.0 | 89.2 | +0.3 ± 0.4 |
| `hot-contract` | Children for each parent | 2.15 | 2.87 | +0.72 ± 0.09 |
| `hot-contract` | p99 to done, ms | 80 | 92 | +11 ± 6 |
