# A cancel that waited in a stalled router ended a later order

**Found by** model-run testers of the interfaces and of the known issues.

**How it showed.** A cancel-all ended a bid from 3 s after it, if its connection had sent more bytes meanwhile, such as the farewell of TLS. A FIX cancel from a clock that had jumped 20 s ahead ended an order that took its name 2 s later.

**Cause.** Each cancel was dated at the end of the stall: the first by its socket's last bytes, and the second by its clock.

**Fix.** Both now count from the stall's start, since [a date is a span](../dating-fix-requests.md) that only evidence narrows. The FIX cancel is refused whether or not its engine has logged on again.

**Cost.** The trader must send such a cancel again. If the network held the message up, and not the router, a clock that jumps ahead still hides its age.

**Test.** `CancelAllTest.aCancelWithAVagueDateEndsWhatItSurelyCoversAndSaysSoEachTime` and `HeldChangeTest.norIfItsClockJumpedAheadWhileItsRouterStalled`.
