# An offer that could not be traded hid a real one

**Found by** a model-run tester, on real processes.

**How it showed.** A feed kept showing an offer on which every child missed. An order sent 114 children there, and none to a real offer a cent dearer.

**Cause.** A miss hid its level only until the feed had passed the miss. With a feed that is ahead of the reports, that was already so when the miss was heard of.
The only other guard paused all of an order's taking after 20 misses, which hid the real offer too.

**Fix.** `Misses` replaces that pause. An order remembers its last miss on each venue. From the second in a row it leaves out that price and better ones, for 20 ms and then twice as long each time, up to a second.
At first each pause ran from its own miss. Two such offers on slow venues then took turns, so all pauses now run from the order's last miss.

**Not built.** Sharing the misses between orders would save each of them two children. But a crowd that misses together after a price has moved looks the same, and would hide the level's refill from everyone.

**Tests.** `UntradeableOfferTest`.
