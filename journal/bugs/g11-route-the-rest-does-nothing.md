# "Route the rest" did nothing for an immediate order

**Found by** a model-run tester of the console.

**How it showed.** The box was ticked, the dialog closed as a success, and the order was cancelled.

**Cause.** An `ioc` order sends children for 5 s by default, and *Settle* appears only after 5 s.

**Fix.** The dialog disables the box, with the reason, for an order that has stopped or whose time is up, and looks again before it sends. Routing such an order minutes later would break its trader's terms.

**Cost.** None. The API still takes `route` for such an order, and ends it. The manual now says so.

**Test.** `ConsoleTest.routingIsNotOfferedForAnImmediateOrderWhoseTimeIsUp`.
