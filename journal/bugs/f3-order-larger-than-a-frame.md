# One large order killed the routers that were asked for it

**Found by** a model-run tester of the docs. An order with very many fills was archived, and a replaced router asked for it. Both healthy routers halted in turn.

**Cause.** A page of the archive holds at least one whole order, and sending a frame of over 32 MiB threw. Answers to a front on another router had a check of their own, which refused the read.

**Fix.** A link carries a frame of any length, in pieces of 1 MiB, and its limit on the backlog leaves out its longest frame. So no sender needs a check, and that one is gone. Paging within an order
was passed over, since it would have mended only the archive.

**Cost.** A frame of over 1 MiB is copied once more when it arrives.

**Test.** `PeerPortTest.aFrameOfAnyLengthArrivesWhole`. `aLinkClosesOnceItsReaderIsTooFarBehind` holds the limit that stays.
