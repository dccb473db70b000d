# An offer that could not be traded hid a real one

**Found by** a model-run tester, on real processes.

**How it showed.** A feed kept showing an offer on which every child missed. An order sent 114 children there, and none to a real offer a cent dearer.

**Cause.** A miss hid its level only until the feed had passed the miss. With a feed that is ahead of the reports, that was already so when the miss was heard of.
The only other guard paused all of an order's taking after 20 misses, which hid the real offer too.

**Fix.** `Misses` replaces that pause. An order remembers its last miss on each venue. If it goes back to that price and misses again, it leaves out that price and better ones until a second after its last miss anywhere.

**What failed.** The pause first began at 20 ms and doubled, and ran from each venue's own miss. It then ran out while the order's next child was at another slow venue, and the order went back.
The campaign found that in one of 200 seeds with such offers, late reports and far venues.

**Not built.** Sharing the misses between orders would save each of them two children. But a crowd that misses together after a price has moved looks the same, and would hide the level's refill from everyone.

**Tests.** `UntradeableOfferTest`.
