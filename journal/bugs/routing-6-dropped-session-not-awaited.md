# A session that was down for 0.2 s cost an order 37%

**Found by** a model-run tester of the routing fixes. An order with a minute to work paid $710.00 for $517.50 while the cheapest venue logged on again.

**Cause.** A lost session was expected back for 100 ms, which is less than many a logon takes.

**Fix.** The venue's size is waited for until 2 s after its session ended, as a broken feed's is. Failed logons do not extend that.

**Cost.** In the first 2 s of a real outage, the shares that want that venue's size wait. An outage of over 2 s still costs the better price.

**Test.** `SickVenueTest.aVenueThatHasDroppedItsSessionIsWaitedForAsLongAsABrokenFeed`.
