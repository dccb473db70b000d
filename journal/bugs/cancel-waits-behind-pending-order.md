# An order was entered 20 s after its cancel

**Found by** a model-run tester of the clients.

**How it showed.** With one link cut, an `ioc` order was Pending New. Its cancel waited behind it, and when the link came back the order was entered, and filled.

**Cause.** The order was tried again for up to 2 minutes, whatever waited behind it.

**Fix.** Once a cancel has waited half a second, the order's next attempt is a tombstone, which finds the order or keeps it out.

**Tests.** `RequestOrderTest.anOrderThatIsStillPendingWhenItsCancelHasWaitedIsNeverEntered`.
