# Children that were ended early came back, and outlived their orders

**Found by** a model-run tester of routing, as a lead. We reproduced it on simulated time.

**How it showed.** A venue that takes whole seconds ended 500 children 0.4 s before their orders expired. 85 rested again on a venue that keeps no expiry and allows 100 messages a second. By 10 ms before the expiry only 25 had been sent a cancel.

**Cause.** Early withdrawal paces a crowd's cancels over the seconds before its expiry. This crowd arrived too late for that, and placing it spent the messages that its cancels needed.

**Fix.** In its last 1.2 s, an order that has had a resting child with an expiry rests only where that expiry is kept. It still takes anywhere.

**Cost.** Such an order can rest for about a second less, even if it is alone.

**Test.** `VenueExpiryTest.aCrowdThatIsEndedEarlyLeavesNoChildThatCannotBeCancelledInTime`.
