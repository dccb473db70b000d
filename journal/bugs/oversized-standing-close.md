# An oversized standing close passes the limits, and then uses them up

**Found by** a model-run reviewer, on real processes at 8c2546cf.

**How it showed.** T0 held 10, under `admin limits --order-size 100 --desk-position 1000`. `sell C1 1000000 0.97 --tif gtc --reduce-only` was accepted.
A colleague's sale of one contract was then refused, because the desk's position "could reach 999991". When T0 bought 300 more, the one order came to rest 310, against a limit of 100.

**Cause.** `RiskCheck.order` judges a close by what it could close at that moment. The order keeps its whole size, which `TraderPosition.unfilled` counts and later rounds may send.

**Not fixed.** Only an immediate close should be judged by the smaller size, and open closes should count against others only for what they could close. There is no test yet.
