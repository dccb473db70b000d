# The leader's links lose packets, then the next leader is moved far away, and then the third one's disk turns slow.
durationSec: 100
events:
  - {atSec: 10, do: slowLinks, target: leader, loss: 0.02, forSec: 29}
  - {atSec: 40, do: slowLinks, target: leader, ms: 35, forSec: 29}
  - {atSec: 70, do: slowDisk, target: leader, ms: 50}
