# An oversized standing close passes the limits, and then uses them up

**Found by** a model-run reviewer, on real processes at 8c2546cf.

**How it showed.** T0 held 10, under `admin limits --order-size 100 --desk-position 1000`. `sell C1 1000000 0.97 --tif gtc --reduce-only` was accepted.
A colleague's sale of one contract was then refused, because the desk's position "could reach 999991". When T0 bought 300 more, the one order came to rest 310, against a limit of 100.

**Cause.** `RiskCheck.order` judged a close by what it could close at that moment. The order kept its whole size, which the position counted and later rounds could send.

**Fix.** `--order-size` now judges a close by its whole size. The first plan was to keep the smaller size for an immediate close, but that one works for seconds too, and a purchase can fill meanwhile.
A position counts its reduce-only orders apart (`OpenSizes`), and caps them by what the venues hold each time that it is read. A later purchase raises that cap and the position by the same size, so it cannot raise what a sale could reach.

**Found on the way.** Each close passed a position limit if it alone brought the position nearer to 0, so several together could take it far past 0. They are now judged together.
A plain `close` sent the limit 0 or 1, which any limit on distance refuses. It now reads the book, and goes as far as the distance allows. Exempting closes would have let a slip sell a whole position at 0.01.

**Tests.** `ClosingTest` has three cases, and `PositionCommandsTest` has the command's.
