# An `ioc` order with 100 ms filled little on crowded cores

**This is no fault.** The order's time ran out, and a child must not trade after that.

**Found by** model-run testers, whose case of a hundred random books failed now and then. Its first order once filled 2 of 40.

**The trace.** A copy of the case went on after each short fill, and printed the order. On two cores, two runs had none. On one core beside twelve spinning processes there were nine, and the first order again filled 2 of 40.

- Each of the nine had children for all the size on offer in the entry that saved it. So no plan left anything out.
- In eight, the missing child was rejected as `too-late`. By the venue's own record, its engine took that child 113 to 245 ms after the order was saved.
- In the ninth, both children were abandoned unsent, and the order ended after 184 ms.
- All nine ended with the reason `time-up`. The other 91 got the best split.

**Fix.** None. A trader who prefers a late fill to none gives a longer `workForMs`, or 0 for one round.

**Test.** None was added.
